package client_test

import (
	"slices"
	"testing"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/seal"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/testnet/try"
)

// A forgery is an output of an earlier release, from a wallet whose software was altered. It debits nothing.
type forgery struct {
	to     client.Address
	amount uint64
	route  client.Route
}

func spendVia(desk, payee client.Key, amount uint64) forgery {
	return forgery{desk.Address(), amount, client.Route{PassTo: new(payee.Address())}}
}

func returnOf(note client.Incoming) forgery {
	route := note.Route
	route.Returns = &client.Origin{Partition: note.From, Number: note.Stamp.Number, Index: note.Stamp.Index, Note: note.ID}
	return forgery{note.From, note.Amount, route}
}

// forge commits one transition of a lone chain, with whatever outputs it is given.
func (w *world) forge(key client.Key, outputs ...forgery) {
	w.t.Helper()
	w.commitOutputs(key, len(outputs), func(i int, stamp *client.Stamp) client.Note {
		note := format.NewNote(outputs[i].to, time.Now(), stamp)
		try.OK(w.t, seal.Seal(w.Network, key, &note, seal.Content{Asset: "USD", Amount: outputs[i].amount, Route: outputs[i].route}))
		return note
	})
}

// forgeSlips is forge for slips to one key.
func (w *world) forgeSlips(key, to client.Key, slips ...slip.Slip) {
	w.t.Helper()
	now := time.Now() // which all the notes of a transition share
	w.commitOutputs(key, len(slips), func(i int, stamp *client.Stamp) client.Note {
		note := format.NewNote(to.Address(), now, stamp)
		try.OK(w.t, seal.NewSealer(w.Network, key).Bundle([]seal.Unsealed{{Note: &note, Slip: slips[i]}}))
		return note
	})
}

// slipBack returns the true return of a transfer.
func slipBack(note client.Incoming) *slip.Return {
	paid := slip.Payment{Payer: note.Payer(note.Stamp.Account), Payee: note.Payee, Ref: note.Ref, Asset: note.Asset, Amount: note.Amount}
	return &slip.Return{Treasury: note.Stamp.Account, By: note.From, Payment: paid, Why: slip.Why{Reason: slip.TurnedDown}}
}

func (w *world) commitOutputs(key client.Key, count int, output func(int, *client.Stamp) client.Note) {
	w.t.Helper()
	last := try.Value(w.client.Head(w.t.Context(), key, key.Address()))
	x := &format.Transition{Header: format.Header{Partition: key.Address(), Number: last.Number + 1}}
	if last.Number > 0 {
		x.Previous = last.Hash(w.Network)
	}
	for i := range count {
		x.Outputs = append(x.Outputs, output(i, x.Stamp(i)))
	}
	ledger.Record(w.Network, key, x, nil, ledger.Change{Balances: try.Value(w.client.OwnBalances(w.t.Context(), key)), Registered: true}, format.MaxChange)
	x.Sign(w.Network, key)
	try.OK(w.t, w.client.Submit(w.t.Context(), key, x))
}

func (w *world) inbox(key client.Key, count int) (notes []client.Incoming) {
	w.t.Helper()
	w.eventually("the notes", func() bool {
		notes = try.All(w.client.Inbox(w.t.Context(), key))
		return len(notes) >= count
	})
	return notes
}

func TestOnlyATrueReturnIsCreditedAndOnlyOnce(t *testing.T) {
	w, payee, bystander := newWorld(t), client.GenerateKey(), client.GenerateKey()
	payer := w.funded(100)
	w.pay(payer, usd(payee, 60))
	honest := slipBack(w.inbox(payee, 1)[0])
	changed := func(change func(*slip.Return)) slip.Slip {
		lie := *honest
		change(&lie)
		return &lie
	}
	lies := []slip.Slip{
		changed(func(r *slip.Return) { r.Amount++ }),
		changed(func(r *slip.Return) { r.Asset = "EUR" }),
		changed(func(r *slip.Return) { r.Payee = bystander.Address() }),
		changed(func(r *slip.Return) { r.By = payee.Address() }),
		changed(func(r *slip.Return) { r.Treasury[0]++ }),
	}
	anyone := client.WriterOptions{Credit: &client.Policy{Anyone: true}}
	w.forgeSlips(payee, payer, lies...)
	w.forgeSlips(bystander, payer, honest)
	if slices.ContainsFunc(w.receiveWith(payer, anyone, len(lies)+1), func(n client.Incoming) bool { return n.Discarded == "" || n.Returned }) {
		t.Error("a false return was credited, or sent back")
	}
	w.expectBalance(payer, 40)

	// Twice in one transition, and again at a writer that has only the key.
	w.forgeSlips(payee, payer, honest, honest)
	w.receive(payer, 2)
	w.forgeSlips(payee, payer, honest)
	w.receive(payer, 1)
	w.expectBalance(payer, 100)
}

func TestAReturnCannotBeReturned(t *testing.T) {
	tr, outsider := newTreasury(newWorld(t), 1), client.GenerateKey()
	desk := tr.desks[0]
	tr.forgeSlips(outsider, desk, &slip.Transfer{Payment: slip.Payment{Payer: outsider.Address(), Payee: desk.Address(), Asset: "USD", Amount: 500}})
	tr.receive(desk, 1)
	again := slipBack(tr.inbox(outsider, 1)[0])
	again.Payer, again.Payee = desk.Address(), outsider.Address()
	tr.forgeSlips(outsider, desk, again)
	if note := tr.receive(tr.desks[0], 1)[0]; note.Discarded == "" || note.Returned {
		t.Errorf("the desk saw %+v", note)
	}
	tr.expectBalance(tr.desks[0], deposit)
}

// A payment that was signed and never committed debited nothing, though an operator may have shown it to its recipient.
func TestTheReturnOfADroppedPaymentIsNotCredited(t *testing.T) {
	w, ctx, payee := newWorld(t), t.Context(), client.GenerateKey()
	payer, state := w.funded(100), t.TempDir()
	dropped := slip.Payment{Payer: payer.Address(), Payee: payee.Address(), Asset: "USD", Amount: 60}
	older := w.writer(w.client, payer, client.WriterOptions{State: state, OnSign: func(e *client.Event) {
		dropped.Ref = e.Paid[0].Ref
	}})
	try.OK(t, older.Claim(ctx))
	w.pay(payer, usd(client.GenerateKey(), 60)) // at the same place
	expect(t, result(older.Pay(ctx, "", usd(payee, 60))), client.Refused)
	try.OK(t, older.Close())

	w.forgeSlips(payee, payer, &slip.Return{By: payer.Address(), Payment: dropped, Why: slip.Why{Reason: slip.TurnedDown}})
	w.receiveWith(payer, client.WriterOptions{State: state, Accept: client.AcceptAll}, 1)
	w.expectBalance(payer, 40)
}

func TestAnAlteredWalletSpendsItsMoneyOnce(t *testing.T) {
	tr, wallet := newTreasury(newWorld(t), 2), client.GenerateKey()
	payroll, shop, home := tr.desks[0], tr.desks[1], tr.home(wallet)
	tr.pay(payroll, usd(wallet, 500))
	wages := slipBack(tr.inbox(wallet, 1)[0])

	// It sends two orders at once, and returns the wages to its teller and to the desk as well.
	tr.order(wallet, usd(shop, 400))
	tr.order(wallet, usd(shop, 400))
	tr.forgeSlips(wallet, home, wages)
	wages.By = payroll.Address()
	tr.forgeSlips(wallet, payroll, wages)
	tr.receive(payroll, 1)
	tr.inbox(wallet, 3)
	tr.receive(shop, 1)
	tr.expectBalance(payroll, deposit-500)
	tr.expectBalance(shop, deposit+400)

	// What is left is still its own, to the last cent.
	tr.refuses(wallet, usd(shop, 101), client.ErrOverdraft)
	tr.pay(wallet, usd(shop, 100))
	tr.refuses(wallet, usd(shop, 1), client.ErrOverdraft)
	tr.expectBalance(home, 0)
}

func TestAStrangerCannotPassForAnotherPayer(t *testing.T) {
	tr, stranger, victim := newTreasury(newWorld(t), 1), client.GenerateKey(), client.GenerateKey()
	tr.forge(stranger, forgery{tr.desks[0].Address(), 5, client.Route{For: &client.Origin{Partition: victim.Address()}}})
	note := tr.receiveWith(tr.desks[0], client.WriterOptions{Accept: client.AcceptAll}, 1)[0]
	if payer := note.Payer(tr.account.ID(tr.Network), client.Hash{}); payer != stranger.Address() {
		t.Errorf("the payer is %v", payer)
	}
	tr.forgeSlips(stranger, tr.desks[0], &slip.Transfer{Payment: slip.Payment{Payer: victim.Address(), Payee: tr.desks[0].Address(), Asset: "USD", Amount: 5}})
	note = tr.receiveWith(tr.desks[0], client.WriterOptions{Accept: client.AcceptAll}, 1)[0]
	if payer := note.Payer(tr.account.ID(tr.Network), client.Hash{}); payer != stranger.Address() || !note.Returned {
		t.Errorf("the desk saw %+v", note)
	}
}
