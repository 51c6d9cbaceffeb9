package client_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestAnUncreditedPaymentGoesBackToItsPayer(t *testing.T) {
	tr := newTreasury(newWorld(t), 1)
	desk, outsider := tr.desks[0], tr.funded(70)
	id := tr.pay(outsider, usd(desk, 70))
	tr.expectBalance(outsider, 0)

	turnedDown := tr.receive(desk, 1)[0]
	if !turnedDown.Returned || turnedDown.Discarded == "" {
		t.Fatalf("the desk saw %+v", turnedDown)
	}
	back := tr.receive(outsider, 1)[0]
	if back.Discarded != "" || back.Returns.Note != id || string(back.Memo) != turnedDown.Discarded {
		t.Fatalf("the payer saw %+v", back)
	}
	tr.expectBalance(desk, deposit)
	tr.expectBalance(outsider, 70)
}

func TestWhatAcceptChangesDoesNotSpoilAReturn(t *testing.T) {
	tr := newTreasury(newWorld(t), 2)
	tr.pay(tr.desks[0], usd(tr.desks[1], 70))
	tr.receiveWith(tr.desks[1], client.WriterOptions{Accept: func(n *client.Incoming) bool {
		*n = client.Incoming{Discarded: "no such order"}
		return false
	}}, 1)
	back := tr.receiveWith(tr.desks[0], client.WriterOptions{Accept: func(*client.Incoming) bool { return false }}, 1)[0]
	if string(back.Memo) != "no such order" {
		t.Errorf("the reason is %q", back.Memo)
	}
	tr.expectBalance(tr.desks[0], deposit)
}

func TestAStandbyCreditsWhomTheDeskDid(t *testing.T) {
	tr := newTreasury(newWorld(t), 2)
	desk, newBank := tr.desks[0], client.GenerateKey()
	tr.sendFrom(tr.bank, usd(desk, 1))
	tr.sendFrom(newBank, usd(desk, 20))
	tr.receive(desk, 2)
	tr.expectBalance(desk, deposit+1)

	// A policy is recorded even if no note comes. A colleague's direct note is never money.
	changed := tr.open(tr.client, desk, client.WriterOptions{Credit: &client.Policy{Senders: []client.Address{newBank.Address(), tr.desks[1].Address()}}})
	try.OK(t, changed.Claim(t.Context()))
	changed.Crash()
	tr.sendFrom(tr.bank, usd(desk, 300))
	tr.sendFrom(newBank, usd(desk, 4000))
	tr.sendFrom(tr.desks[1], usd(desk, 50000))
	tr.receive(desk, 3)
	tr.expectBalance(desk, deposit+4001)
}

func TestAWalletCreditsOnlyWhatATrustedDeskPaid(t *testing.T) {
	w, wallet := newWorld(t), client.GenerateKey()
	w.send(client.Payment{To: wallet.Address(), Asset: "USD", Amount: 1000000, Memo: []byte("a prize")})
	if err := w.open(w.client, wallet, client.WriterOptions{}).Receive(t.Context()); !errors.Is(err, client.ErrNoPolicy) {
		t.Fatalf("with nobody named: %v", err)
	}
	tr := newTreasury(w, 1)
	tr.pay(tr.funded(70), usd(wallet, 70))
	tr.sendFrom(tr.desks[0], usd(wallet, 800))
	tr.pay(tr.desks[0], usd(wallet, 5))
	if !slices.ContainsFunc(tr.receive(wallet, 4), func(n client.Incoming) bool { return string(n.Memo) == "a prize" }) {
		t.Error("the stranger's message was lost")
	}
	tr.expectBalance(wallet, 5)
}

func TestJunkAssetsBlockNoRealOne(t *testing.T) {
	tr, wallet := newTreasury(newWorld(t), 1), client.GenerateKey()
	var junk []client.Note
	for i := range ledger.MaxOpenAssets + 1 {
		junk = append(junk, client.Opaque(tr.Network, wallet.Address(), fmt.Append(nil, "JUNK", i)))
	}
	for batch := range slices.Chunk(junk, 1024) {
		for _, r := range tr.client.SendNotes(t.Context(), batch...) {
			expect(t, r, client.Saved)
		}
	}
	tr.receiveWith(wallet, client.WriterOptions{Opaque: true, Accept: func(n *client.Incoming) bool {
		n.Asset, n.Amount = string(n.Memo), 1
		return true
	}}, len(junk))
	tr.pay(tr.desks[0], usd(wallet, 900))
	tr.receiveWith(wallet, client.WriterOptions{Credit: &client.Policy{Anyone: true}}, 1)
	tr.expectBalance(wallet, 900)
	if assets := len(try.Value(tr.client.Balance(t.Context(), wallet)).Balances); assets != ledger.MaxOpenAssets+1 {
		t.Errorf("the wallet holds %d assets", assets)
	}
}

func TestMoreReturnsThanATransitionHolds(t *testing.T) {
	const count = 1500
	tr := newTreasury(newWorld(t), 1)
	outsider := tr.funded(count)
	payer := tr.writer(tr.client, outsider, client.WriterOptions{})
	results := payAll(payer, tr.desks[0], count)
	for range count {
		expect(t, <-results, client.Saved)
	}
	tr.receive(tr.desks[0], count)
	tr.receive(outsider, count)
	tr.expectBalance(outsider, count)
}

func TestAWalletSpendsAtAnyDeskWhatTheTreasuryPaidIt(t *testing.T) {
	tr, wallet := newTreasury(newWorld(t), 3), client.GenerateKey()
	a, b, shop := tr.desks[0], tr.desks[1], tr.desks[2]
	tr.pay(a, usd(wallet, 300))
	tr.pay(b, usd(wallet, 200))
	tr.receive(wallet, 2)

	tr.pay(wallet, usd(a, 10))
	tr.receive(a, 1)
	tr.expectBalance(a, deposit-290)

	order := usd(shop, 450)
	order.Memo = []byte("order 17")
	tr.pay(wallet, order)
	for _, desk := range []client.Key{a, b} {
		if seen := tr.receive(desk, 1)[0]; !seen.PassedOn() || seen.Memo != nil {
			t.Errorf("a desk on the way saw %+v", seen)
		}
	}
	for _, part := range tr.receive(shop, 2) {
		if part.Payer(tr.Network.Trusted...) != wallet.Address() || part.Whole != 450 || string(part.Memo) != "order 17" {
			t.Errorf("the shop saw %+v", part)
		}
	}
	tr.expectBalance(shop, deposit+450)
	tr.expectBalance(a, deposit-290)
	tr.expectBalance(b, deposit-200)
	tr.expectBalance(wallet, 40)
}

func TestAPaymentThatWasPassedOnComesAllTheWayBack(t *testing.T) {
	tr, wallet, friend := newTreasury(newWorld(t), 1), client.GenerateKey(), client.GenerateKey()
	desk := tr.desks[0]
	tr.pay(desk, usd(wallet, 300))
	tr.receive(wallet, 1)

	id := tr.pay(wallet, usd(friend, 300))
	tr.receive(desk, 1)
	tr.receiveWith(friend, client.WriterOptions{Accept: func(*client.Incoming) bool { return false }}, 1)
	tr.receive(desk, 1)
	if back := tr.receive(wallet, 1)[0]; back.Discarded != "" || back.Returns.Note != id {
		t.Fatalf("the wallet saw %+v", back)
	}

	// The money is as good as before, and stays good in the friend's hands.
	tr.pay(wallet, usd(friend, 300))
	tr.receive(desk, 1)
	tr.receive(friend, 1)
	tr.pay(friend, usd(desk, 300))
	tr.receive(desk, 1)
	tr.expectBalance(desk, deposit)
}

func TestAWalletsKeysOutliveItsStateFolder(t *testing.T) {
	w := newWorld(t)
	wallet, bill := w.funded(1000), usd(client.GenerateKey(), 120)
	first := try.Value(w.writer(w.client, wallet, client.WriterOptions{}).Pay(t.Context(), "bill", bill))
	w.send(usd(wallet, 1))
	w.receiveWith(wallet, client.WriterOptions{Accept: client.AcceptAll}, 1)
	if again := try.Value(w.writer(w.client, wallet, client.WriterOptions{}).Pay(t.Context(), "bill", bill)); again.NoteID != first.NoteID {
		t.Errorf("paid %v, and then %v", first.NoteID, again.NoteID)
	}
	w.expectBalance(wallet, 881)
}

func TestABankCanSeeThatItsDepositWasNotCredited(t *testing.T) {
	tr, ctx, bank := newTreasury(newWorld(t), 1), t.Context(), client.GenerateKey()
	outbox := try.Value(tr.client.OpenOutbox(ctx, bank, ""))
	defer func() { try.OK(t, outbox.Close()) }()
	expect(t, result(outbox.Send(ctx, "deposit", usd(tr.desks[0], 5000))), client.Saved)
	tr.receive(tr.desks[0], 1)
	tr.eventually("the return", func() bool { return try.Value(outbox.Fate(ctx, "deposit")) == client.Returned })
	tr.receiveWith(bank, client.WriterOptions{Accept: client.AcceptAll}, 1)
	tr.expectBalance(bank, 0)
	tr.expectBalance(tr.desks[0], deposit)
}
