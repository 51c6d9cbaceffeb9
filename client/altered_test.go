package client_test

import (
	"slices"
	"testing"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/seal"
	"noterelay.example/noterelay/internal/testnet/try"
)

// A forgery is an output of a wallet whose software was altered. It debits nothing.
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
	last := try.Value(w.client.Head(w.t.Context(), key, key.Address()))
	x := &format.Transition{Header: format.Header{Partition: key.Address(), Number: last.Number + 1}}
	if last.Number > 0 {
		x.Previous = last.Hash(w.Network)
	}
	for i, out := range outputs {
		note := format.NewNote(out.to, time.Now(), x.Stamp(i))
		try.OK(w.t, seal.Seal(w.Network, key, &note, seal.Content{Asset: "USD", Amount: out.amount, Route: out.route}))
		x.Outputs = append(x.Outputs, note)
	}
	ledger.Record(w.Network, key, x, nil, ledger.Change{Balances: try.Value(w.client.Balance(w.t.Context(), key)).Balances, Registered: true}, format.MaxChange)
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
	honest := returnOf(w.inbox(payee, 1)[0])
	changed := func(change func(*forgery, *client.Origin)) forgery {
		f, origin := honest, *honest.route.Returns
		f.route.Returns = &origin
		change(&f, &origin)
		return f
	}
	lies := []forgery{
		changed(func(f *forgery, _ *client.Origin) { f.amount++ }),
		changed(func(f *forgery, _ *client.Origin) { f.route.PassTo = new(payee.Address()) }),
		changed(func(_ *forgery, o *client.Origin) { o.Note[31]++ }),
		changed(func(_ *forgery, o *client.Origin) { o.Number++ }),
		changed(func(_ *forgery, o *client.Origin) { o.Index++ }),
		changed(func(_ *forgery, o *client.Origin) { o.Partition = payee.Address() }),
	}
	anyone := client.WriterOptions{Credit: &client.Policy{Anyone: true}}
	w.forge(payee, lies...)
	w.forge(bystander, honest)
	if slices.ContainsFunc(w.receiveWith(payer, anyone, len(lies)+1), func(n client.Incoming) bool { return n.Discarded == "" || n.Returned }) {
		t.Error("a false return was credited, or sent back")
	}
	w.expectBalance(payer, 40)

	// Twice in one transition, and again at a writer that has only the key.
	w.forge(payee, honest, honest)
	w.receive(payer, 2)
	w.forge(payee, honest)
	w.receive(payer, 1)
	w.expectBalance(payer, 100)
}

func TestAReturnCannotBeReturned(t *testing.T) {
	tr, outsider := newTreasury(newWorld(t), 1), client.GenerateKey()
	tr.forge(outsider, forgery{to: tr.desks[0].Address(), amount: 500})
	tr.receive(tr.desks[0], 1)
	tr.forge(outsider, returnOf(tr.inbox(outsider, 1)[0]))
	if note := tr.receive(tr.desks[0], 1)[0]; note.Discarded == "" || note.Returned {
		t.Errorf("the desk saw %+v", note)
	}
	tr.expectBalance(tr.desks[0], deposit)
}

// A payment that was signed and never committed debited nothing, though an operator may have shown it to its recipient.
func TestTheReturnOfADroppedPaymentIsNotCredited(t *testing.T) {
	w, ctx, payee := newWorld(t), t.Context(), client.GenerateKey()
	payer, state := w.funded(100), t.TempDir()
	var dropped client.Origin
	older := w.writer(w.client, payer, client.WriterOptions{State: state, OnSign: func(e *client.Event) {
		dropped = client.Origin{Partition: payer.Address(), Number: e.Number, Note: e.Paid[0].NoteID}
	}})
	try.OK(t, older.Claim(ctx))
	w.pay(payer, usd(payee, 60)) // the same payment at the same place, with another id
	expect(t, result(older.Pay(ctx, "", usd(payee, 60))), client.Refused)
	try.OK(t, older.Close())

	w.forge(payee, forgery{payer.Address(), 60, client.Route{Returns: &dropped}})
	w.receiveWith(payer, client.WriterOptions{State: state, Accept: client.AcceptAll}, 1)
	w.expectBalance(payer, 40)
}

func TestAnAlteredWalletSpendsItsMoneyOnce(t *testing.T) {
	tr, wallet := newTreasury(newWorld(t), 3), client.GenerateKey()
	a, b, c := tr.desks[0], tr.desks[1], tr.desks[2]
	tr.pay(a, usd(wallet, 500))
	wages := tr.inbox(wallet, 1)[0]

	// It pays two desks at once, asks a desk that owes it nothing, names no key at all, and returns the wages as well.
	tr.forge(wallet, forgery{a.Address(), 1, client.Route{PassTo: new(client.Address{})}}, spendVia(a, b, 400), spendVia(a, c, 400), spendVia(c, c, 100), returnOf(wages))
	tr.receive(a, 4)
	tr.receive(b, 1)
	tr.receive(c, 1)
	tr.expectBalance(a, deposit-500)
	tr.expectBalance(b, deposit+400)
	tr.expectBalance(c, deposit)

	// What is left is still its own, to the last cent.
	tr.forge(wallet, spendVia(a, a, 101), spendVia(a, a, 100), spendVia(a, a, 1))
	tr.receive(a, 3)
	tr.expectBalance(a, deposit-400)
}

func TestAWalletCannotSpendWhatItHasReturned(t *testing.T) {
	tr, wallet := newTreasury(newWorld(t), 1), client.GenerateKey()
	desk := tr.desks[0]
	tr.pay(desk, usd(wallet, 500))
	tr.forge(wallet, returnOf(tr.inbox(wallet, 1)[0]), spendVia(desk, desk, 500))
	tr.receive(desk, 2)
	tr.expectBalance(desk, deposit)
}

func TestAStrangerCannotPassForAnotherPayer(t *testing.T) {
	tr, stranger, victim := newTreasury(newWorld(t), 1), client.GenerateKey(), client.GenerateKey()
	tr.forge(stranger, forgery{tr.desks[0].Address(), 5, client.Route{For: &client.Origin{Partition: victim.Address()}}})
	note := tr.receiveWith(tr.desks[0], client.WriterOptions{Accept: client.AcceptAll}, 1)[0]
	if payer := note.Payer(tr.account.ID(tr.Network), client.Hash{}); payer != stranger.Address() {
		t.Errorf("the payer is %v", payer)
	}
}

func TestAWalletThatOverratesADeskLearnsBetter(t *testing.T) {
	tr, wallet := newTreasury(newWorld(t), 3), client.GenerateKey()
	a, b, shop := tr.desks[0], tr.desks[1], tr.desks[2]
	tr.pay(a, usd(wallet, 500))
	tr.pay(b, usd(wallet, 600))
	tr.receive(wallet, 2)
	tr.forge(wallet, spendVia(a, a, 200)) // which its own record does not show
	tr.receive(a, 1)

	tr.pay(wallet, usd(shop, 400))
	tr.receive(a, 1)
	tr.receive(wallet, 1)

	// A payee that gives the desk's own reason is not believed.
	tr.pay(wallet, usd(shop, 900))
	for _, desk := range []client.Key{a, b} {
		tr.receive(desk, 1)
	}
	tr.receiveWith(shop, client.WriterOptions{Accept: func(n *client.Incoming) bool {
		n.Discarded = "the desk owes the sender only 0"
		return false
	}}, 2)
	for _, desk := range []client.Key{a, b} {
		tr.receive(desk, 1)
	}
	tr.receive(wallet, 2)

	tr.pay(wallet, usd(shop, 900))
	for _, desk := range []client.Key{a, b} {
		tr.receive(desk, 1)
	}
	tr.receive(shop, 2)
	tr.expectBalance(shop, deposit+900)
}
