package client_test

import (
	"testing"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/seal"
	"noterelay.example/noterelay/internal/testnet/try"
)

func (tr *treasury) add(key client.Key) *client.Account {
	return tr.amend(func(r *client.Roster) { r.Joined = append(r.Joined, key.Address()) }, tr.desks...)
}

func (tr *treasury) expectOwed(desk client.Key, want uint64) {
	tr.t.Helper()
	head := try.Value(tr.client.Head(tr.t.Context(), desk, desk.Address()))
	if got := try.Value(tr.client.Owed(tr.t.Context(), desk, head.Number)).Of("USD"); !got.Equals64(want) {
		tr.t.Fatalf("the desk owes %v, want %d", got, want)
	}
}

func TestAPaymentToADeskThatJoinsLaterLeavesNoDebt(t *testing.T) {
	tr, newcomer := newTreasury(newWorld(t), 2), client.GenerateKey()
	payer := tr.desks[0]
	tr.pay(payer, usd(newcomer, 400))
	account := tr.add(newcomer)
	tr.pay(payer, usd(newcomer, 600))
	tr.expectOwed(payer, deposit)

	tr.receiveWith(newcomer, client.WriterOptions{Account: account, Credit: &client.Policy{}}, 2)
	tr.expectBalance(newcomer, deposit)
	tr.expectOwed(payer, 0)
	try.OK(t, tr.client.CheckWoundUp(t.Context(), payer))
}

func TestADeskCannotSpendAgainWhatItWasPaidBeforeItJoined(t *testing.T) {
	tr, newcomer := newTreasury(newWorld(t), 2), client.GenerateKey()
	payer := tr.desks[0]
	tr.pay(payer, usd(newcomer, 400))
	account := tr.add(newcomer)
	tr.receiveWith(newcomer, client.WriterOptions{Account: account, Credit: &client.Policy{}}, 1)
	var public format.Public
	public.Roster, _ = public.Roster.Next(1, account)
	tr.extend(newcomer, public, seal.OutputKey{}, payer.Address(), seal.Content{Asset: "USD", Amount: 400, Route: client.Route{PassTo: new(payer.Address())}})
	tr.receive(payer, 1)
	tr.expectBalance(payer, deposit-400)
}

func TestAWalletThatIsNamedAsADeskStillSpendsItsMoneyOnce(t *testing.T) {
	tr, wallet := newTreasury(newWorld(t), 2), client.GenerateKey()
	desk, shop := tr.desks[0], tr.desks[1]
	tr.pay(desk, usd(wallet, 300))
	tr.receive(wallet, 1)
	tr.add(wallet)
	tr.pay(desk, usd(wallet, 50))
	wages := tr.receive(wallet, 1)[0]
	tr.expectOwed(desk, 350)

	tr.pay(wallet, usd(shop, 350))
	if note := tr.receive(desk, 1)[0]; !note.PassedOn() {
		t.Fatalf("the desk saw %+v", note)
	}
	tr.settleUntil(deposit+350, shop)
	tr.returnTo(desk, wallet, returnOf(wages))
	tr.expectWaiting(desk, 1)
	tr.expectBalance(desk, deposit-350)
}

// payUnowed has a desk pay as an earlier release paid a key that the account lists: with no debt, unless the edits have one.
func (tr *treasury) payUnowed(desk, payee client.Key, amount uint64, edits ...ledger.Edit) {
	tr.t.Helper()
	tr.payTagged(desk, payee, amount, client.Route{}, edits...)
}

// payTagged has a desk pay with no record but a tag, as an earlier release wrote it, and these edits. It debits nothing.
func (tr *treasury) payTagged(desk, payee client.Key, amount uint64, route client.Route, edits ...ledger.Edit) client.NoteID {
	tr.t.Helper()
	last, public, err := client.LastPublic(tr.client, tr.t.Context(), desk)
	try.OK(tr.t, err)
	x := &format.Transition{Header: last, Change: public.Bytes()}
	x.Number, x.Previous = last.Number+1, last.Hash(tr.Network)
	note := format.NewNote(payee.Address(), time.Now(), x.Stamp(0))
	try.OK(tr.t, seal.Output(tr.Network, desk, seal.OutputKey{}, &note, seal.Content{Asset: "USD", Amount: amount, Route: route}, public.Salt[:]))
	x.Outputs = []format.Note{note}
	tag := ledger.TagOf(tr.Network, desk, note.ID, payee.Address(), "USD", amount, &route)
	edits = append(edits, ledger.Edit{Key: ledger.TagsKey(x.Number), Value: tag[:]})
	balances := try.Value(tr.client.Balance(tr.t.Context(), desk)).Balances
	ledger.Record(tr.Network, desk, x, nil, ledger.Change{Balances: balances, Registered: true, Edits: edits}, format.MaxChange)
	x.Sign(tr.Network, desk)
	try.OK(tr.t, tr.client.Submit(tr.t.Context(), desk, x))
	return note.ID
}

func (w *world) holding(key client.Key) uint64 {
	return try.Value(w.client.Balance(w.t.Context(), key)).Balances.Of("USD").Lo
}

func TestAnEarlierReleasesPaymentToAKeyThatNeverJoinedComesBackOnce(t *testing.T) {
	tr, wallet := newTreasury(newWorld(t), 2), client.GenerateKey()
	desk := tr.desks[0]
	tr.add(wallet)
	tr.list(desk)
	tr.payUnowed(desk, wallet, 100)
	unowed := tr.inbox(wallet, 1)[0]
	tr.receive(wallet, 1)
	tr.payUnowed(desk, wallet, 500, ledger.Edit{Key: ledger.OwedKey(wallet.Address(), "USD")}) // this one was owed, and is spent
	spent := tr.inbox(wallet, 1)[0]
	tr.pay(desk, usd(wallet, 300))
	held := tr.holding(desk)
	for _, note := range []client.Incoming{unowed, unowed, spent} {
		tr.returnTo(desk, wallet, returnOf(note))
		tr.expectBalance(desk, held+100)
	}
	tr.expectWaiting(desk, 1)
	tr.expectOwed(desk, 300)
}

func TestItsReturnWaitsUntilAnHeirListsTheKeyThatNeverJoined(t *testing.T) {
	tr, wallet, stranger := newTreasury(newWorld(t), 2), client.GenerateKey(), client.GenerateKey()
	desk, heir := tr.desks[0], tr.desks[1]
	tr.add(wallet)
	tr.list(desk)
	tr.payUnowed(desk, wallet, 100)
	back := returnOf(tr.inbox(wallet, 1)[0])
	tr.succeed(desk, heir)
	held := tr.holding(heir)
	for _, from := range []client.Key{wallet, stranger} {
		tr.forge(from, forgery{heir.Address(), 100, back.route})
	}
	tr.inbox(heir, 2)
	tr.receive(heir, 0)
	tr.expectWaiting(heir, 1)
	tr.expectBalance(heir, held)
	tr.list(heir, wallet)
	tr.expectWaiting(heir, 0)
	tr.expectBalance(heir, held+100)
}
