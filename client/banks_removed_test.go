package client_test

import (
	"testing"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/protocol/placement"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestNobodyPaysABankOnceItsRemovalIsInForce(t *testing.T) {
	a := newAudited(t, 2)
	payers := []*client.Writer{a.device(a.paidWallet(10)), a.device(a.desks[1])}
	for _, payer := range payers {
		expect(t, result(payer.Pay(t.Context(), "", usd(a.bank, 1))), client.Saved)
	}
	p := try.Value(a.client.Latest(t.Context(), a.auditor, a.account)).Propose()
	p.Roster.RemoveBank(a.bank.Address())
	try.Value(a.client.Amend(t.Context(), a.auditor, p, []client.Approval{p.Sign(a.Network, a.desks[0]), p.Sign(a.Network, a.desks[1])}))
	for _, payer := range payers {
		expect(t, result(payer.Pay(t.Context(), "", usd(a.bank, 1))), client.Refused, slip.FormerBank)
	}
}

func TestARosterThatWasReadBeforeARemovalServesNoLaterPayment(t *testing.T) {
	tr := newBareTreasury(newWorld(t), 2)
	tr.nameBank(tr.bank)
	desk := tr.open(tr.connect(patient), tr.desks[0], client.WriterOptions{})
	expect(t, result(desk.Pay(t.Context(), "", usd(tr.bank, 1))), client.Saved)

	tr.Freeze(0, 1, 2, 3, 4)
	desk.PayAsync("", usd(tr.bank, 1), func(client.Result) {})
	time.Sleep(200 * time.Millisecond) // its read begins
	later := make(chan client.Result, 1)
	desk.WhileHeld(func() {
		tr.Thaw(0, 1, 2, 3, 4)
		time.Sleep(200 * time.Millisecond) // and is answered
		tr.amend(func(r *client.Roster) { r.RemoveBank(tr.bank.Address()) }, tr.desks...)
		desk.PayAsync("", usd(tr.bank, 1), func(r client.Result) { later <- r })
	})
	expect(t, <-later, client.Refused, slip.FormerBank)
}

func TestATellerThatCannotReadAChangeOfBanksPaysNoBank(t *testing.T) {
	const working, silent = 0, 1
	w, ctx := newHalvedWorld(t), t.Context()
	teller, wallet, bank := w.keyOn(working), w.keyOn(working), w.keyOn(working)
	tr := foundWith(w, 2, keysWithAccountOn(w, silent, teller)...)
	tr.nameBank(bank)
	tr.pay(tr.desks[0], usd(wallet, 10))
	try.OK(t, tr.tellerWriters[0].Close())
	host := w.open(w.connect(client.Options{Timeout: 5 * time.Second}), teller, client.WriterOptions{})
	go func() { _ = host.Follow(ctx) }() // a teller that stops fails whatever waits for it
	tr.awaitUSD(wallet, 10)
	phone := tr.open(tr.connect(client.Options{Timeout: 2 * time.Minute}), wallet, client.WriterOptions{})
	expect(t, result(phone.Pay(ctx, "", usd(bank, 1))), client.Saved)

	for operator := range 3 {
		w.Nodes[operator][silent].Stop()
	}
	w.sendFrom(w.keyOn(working), client.Payment{To: teller.Address(), Memo: []byte("the treasury's banks have changed")})
	cashOut := make(chan client.Result, 1)
	go func() { cashOut <- result(phone.Pay(ctx, "", usd(bank, 2))) }()
	for range 2 { // by the second, the teller has had the cash-out
		expect(t, result(phone.Pay(ctx, "", usd(w.keyOn(working), 1))), client.Saved)
	}
	if len(cashOut) > 0 {
		t.Fatalf("the cash-out ended as %v, by a roster that may be old", (<-cashOut).Outcome)
	}
	for operator := range 3 {
		w.Nodes[operator][silent].Start()
	}
	expect(t, <-cashOut, client.Saved)
}

// keysWithAccountOn draws two desks, whose account with this teller has its shard on that node.
func keysWithAccountOn(w *world, index uint32, teller client.Key) []client.Key {
	for {
		keys := []client.Key{client.GenerateKey(), client.GenerateKey(), teller}
		account := client.Account{Name: "treasury", Partitions: []client.Address{keys[0].Address(), keys[1].Address(), teller.Address()}}
		account.Tellers.Addresses = account.Partitions[2:]
		if placement.First(w.Network.Shards, 2)[w.Network.ShardOf(account.ID(w.Network))].Node == index {
			return keys
		}
	}
}

func TestARunningDeskJudgesAReturnByTheLatestRoster(t *testing.T) {
	tr := newBareTreasury(newWorld(t), 2)
	bank := client.GenerateKey()
	tr.nameBank(bank)
	desk := tr.open(tr.client, tr.desks[0], client.WriterOptions{})
	expect(t, result(desk.Pay(t.Context(), "", usd(bank, 30))), client.Saved)
	tr.amend(func(r *client.Roster) { r.RemoveBank(bank.Address()) }, tr.desks...)
	tr.receiveWith(bank, turnDown, 1)
	tr.eventually("the return is in suspense", func() bool {
		try.OK(t, desk.Receive(t.Context()))
		tr.expectBalance(tr.desks[0], deposit-30)
		return len(try.Value(desk.SuspenseEntries())) == 1 || t.Failed()
	})
}

func TestATellerThatCannotReadTheRosterCreditsNoNewBankAsAWallet(t *testing.T) {
	const working, silent = 0, 1
	w, ctx := newHalvedWorld(t), t.Context()
	teller, wallet, bank := w.keyOn(working), w.keyOn(working), w.keyOn(working)
	tr := foundWith(w, 2, keysWithAccountOn(w, silent, teller)...)
	tr.pay(tr.desks[0], usd(wallet, 10))
	tr.awaitUSD(wallet, 10)
	phone := tr.open(tr.connect(client.Options{Timeout: 2 * time.Minute}), wallet, client.WriterOptions{})
	expect(t, result(phone.Pay(ctx, "", usd(w.keyOn(working), 1))), client.Saved)
	try.OK(t, tr.tellerWriters[0].Close())
	host := w.open(w.connect(client.Options{Timeout: 5 * time.Second}), teller, client.WriterOptions{})
	tr.eventually("the old roster", func() bool { return host.Receive(ctx) == nil })

	tr.nameBank(bank)
	for operator := range 3 {
		w.Nodes[operator][silent].Stop()
	}
	go func() { _ = host.Follow(ctx) }() // a teller that stops fails whatever waits for it
	cashOut := make(chan client.Result, 1)
	go func() { cashOut <- result(phone.Pay(ctx, "", usd(bank, 2))) }()
	for range 2 { // by the second, the teller has had the cash-out
		expect(t, result(phone.Pay(ctx, "", usd(w.keyOn(working), 1))), client.Saved)
	}
	for operator := range 3 {
		w.Nodes[operator][silent].Start()
	}
	expect(t, <-cashOut, client.Saved)
	if got := tr.receive(bank, 1)[0]; got.Kind != client.KindTransfer {
		t.Errorf("the bank got %+v, and no payout", got)
	}
}
