package client_test

import (
	"testing"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/testnet"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestAnyUseOfAWalletClaimsWhatItIsPaidLater(t *testing.T) {
	tr, ctx := newTreasury(newWorld(t), 1), t.Context()
	uses := map[string]func(client.Key){
		"balance": func(key client.Key) { tr.expectBalance(key, 0) },
		"collect": func(key client.Key) { try.Value(tr.device(key).Collect(ctx)) },
		"receive": func(key client.Key) { try.OK(t, tr.device(key).Receive(ctx)) },
		"message": func(key client.Key) { try.Value(tr.device(key).Pay(ctx, "", usd(tr.desks[0], 0))) },
		"prices":  func(key client.Key) { try.Value(tr.device(key).Offers(ctx, client.Hash{}, tr.desks[0].Address())) },
		"protect": func(key client.Key) { try.Value(tr.client.Protect(ctx, key, client.NewWords())) },
		"inbox": func(key client.Key) {
			for _, err := range tr.client.Inbox(ctx, key) {
				try.OK(t, err)
			}
		},
	}
	desk := tr.device(tr.desks[0])
	for id, use := range uses {
		key := client.GenerateKey()
		use(key)
		expect(t, result(desk.Pay(ctx, id, usd(key, 5))), client.Saved)
		tr.awaitFate(tr.desks[0], id, client.Arrived)
	}
	desk = tr.open(tr.endClaimPeriod(), tr.desks[0], client.WriterOptions{})
	for id := range uses {
		expect(t, result(desk.Recall(ctx, id)), client.Refused, client.ErrClaimed)
	}
}

func TestAnyUseOfTheTypeScriptClientClaimsWhatItIsPaidLater(t *testing.T) {
	tr := newTreasury(newWorld(t, withWeb), 1)
	browser, desk := tr.newDevice(), tr.device(tr.desks[0])
	for _, use := range []string{"balance", "collect", "clear", "pay", "send", "offers", "isProtected"} {
		key := client.GenerateKey()
		browser.call(use, key, "hello", usd(tr.desks[0], 0))
		expect(t, result(desk.Pay(t.Context(), use, usd(key, 5))), client.Saved)
		tr.awaitFate(tr.desks[0], use, client.Arrived)
	}
}

func TestAUseThatLeavesNoSignSaysSo(t *testing.T) {
	disks := testnet.FillingDisks{Left: 1 << 20}
	tr, ctx, key := newTreasury(newWorld(t, withWeb, disks.Fit), 1), t.Context(), client.GenerateKey()
	hasty := tr.connect(client.Options{Timeout: 5 * time.Second}) // it tries to leave the sign for that long
	device, phone := tr.open(hasty, key, client.WriterOptions{}), tr.newDevice()
	marks := func() [4]bool {
		return [4]bool{
			try.Value(hasty.Balance(ctx, key)).Unclaimed, try.Value(device.Collect(ctx)).Unclaimed,
			phone.call("balance", key, "", client.Payment{}).Unclaimed, hasty.MissedClaim(key.Address()) != nil,
		}
	}
	disks.Fill(ctx, tr.client)
	if got := marks(); got != [4]bool{true, true, true, true} {
		t.Errorf("Balance, Collect, TypeScript and MissedClaim say %v", got)
	}
	disks.Empty()
	tr.eventually("a use that claims", func() bool { return marks() == [4]bool{} })
}

func TestTheClaimPeriodBeginsAgainOnceFullDisksHaveTurnedASignDown(t *testing.T) {
	disks, ctx := testnet.FillingDisks{Left: 1 << 20}, t.Context()
	tr, wallet := found(newWorld(t, disks.Fit), 1, 1), client.GenerateKey()
	tellerAt := func(ahead time.Duration) *client.Writer {
		shifted := patient
		shifted.Now = func() time.Time { return time.Now().Add(ahead) }
		try.OK(t, tr.tellerWriters[0].Close())
		teller := tr.open(tr.connect(shifted), tr.tellers[0], client.WriterOptions{})
		go func() { _ = teller.Follow(ctx) }() // a teller that stops fails whatever waits for it
		tr.tellerWriters[0] = teller
		return tr.open(tr.connect(shifted), tr.desks[0], client.WriterOptions{})
	}
	expect(t, result(tellerAt(-time.Hour).Pay(ctx, "wages", usd(wallet, 5))), client.Saved)
	tr.awaitFate(tr.desks[0], "wages", client.Unclaimed)

	disks.Fill(ctx, tr.client)
	if !try.Value(tr.connect(client.Options{Timeout: 5 * time.Second}).Balance(ctx, wallet)).Unclaimed {
		t.Fatal("the disks have taken the sign")
	}
	tr.makeRoom(&disks)
	for operator := range tr.Network.Operators { // as a larger disk would take
		tr.Stop(operator)
		tr.Restart(operator)
		tr.AwaitVoting()
	}

	desk := tellerAt(format.DefaultClaimPeriod - time.Hour/2)
	expect(t, result(desk.Recall(ctx, "wages")), client.Refused, client.ErrTooSoon)
	expect(t, result(tellerAt(format.DefaultClaimPeriod+time.Hour).Recall(ctx, "wages")), client.Saved)
}

func TestAWalletThatWasUsedOnlyBeforeTellersKeepsWhatItIsPaid(t *testing.T) {
	tr, wallet := newTreasury(newWorld(t), 1), client.GenerateKey()
	x := &format.Transition{Header: format.Header{Partition: wallet.Address(), Number: 1}} // all that such a use left
	ledger.Record(tr.Network, wallet, x, nil, ledger.Change{}, format.MaxChange)
	x.Sign(tr.Network, wallet)
	try.OK(t, tr.client.Submit(t.Context(), wallet, x))
	desk := tr.desks[0]
	expect(t, result(tr.device(desk).Pay(t.Context(), "wages", usd(wallet, 5))), client.Saved)
	tr.awaitFate(desk, "wages", client.Arrived)
	payer := tr.open(tr.endClaimPeriod(), desk, client.WriterOptions{})
	expect(t, result(payer.Recall(t.Context(), "wages")), client.Refused, client.ErrClaimed)
}

func TestAWalletThatReceivesOnFullDisksKeepsItsMoney(t *testing.T) {
	disks := testnet.FillingDisks{Left: 1 << 20}
	tr, ctx, key := newTreasury(newWorld(t, withWeb, disks.Fit), 1), t.Context(), client.GenerateKey()
	desk, phone := tr.desks[0], tr.newDevice()
	expect(t, result(tr.device(desk).Pay(ctx, "wages", usd(key, 5))), client.Saved)
	tr.awaitFate(desk, "wages", client.Unclaimed)
	disks.Fill(ctx, tr.client)
	hasty := tr.connect(client.Options{Timeout: 5 * time.Second}) // it tries to leave the sign for that long
	device := tr.open(hasty, key, client.WriterOptions{})
	tr.eventually("a receive that claims", func() bool { return device.Receive(ctx) == nil && hasty.MissedClaim(key.Address()) == nil })
	tr.eventually("TypeScript's balance is claimed", func() bool { return !phone.call("balance", key, "", client.Payment{}).Unclaimed })
	disks.Empty()
	payer := tr.open(tr.endClaimPeriod(), desk, client.WriterOptions{})
	expect(t, result(payer.Recall(ctx, "wages")), client.Refused, client.ErrClaimed)
}
