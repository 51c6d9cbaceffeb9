package client_test

import (
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format"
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

func TestAPayeeThatJoinsLeavesAnEarlierRootsDebtAlone(t *testing.T) {
	tr, newcomer := newTreasury(newWorld(t), 2), client.GenerateKey()
	payer := tr.desks[0]
	rootWith := func(account *client.Account, desk client.Key) (root *client.Root) {
		tr.eventually("the root", func() bool {
			root = try.Value(tr.client.Root(t.Context(), payer, account))
			return root.Number(account.Index(desk.Address())) == tr.head(desk)
		})
		return root
	}
	tr.pay(payer, usd(newcomer, 400))
	before := rootWith(tr.account, payer)
	account := tr.add(newcomer)
	tr.receiveWith(newcomer, client.WriterOptions{Account: account, Credit: &client.Policy{}}, 1)
	for root, want := range map[*client.Root]uint64{before: 400, rootWith(account, newcomer): 0} {
		if owed := try.Value(tr.client.OwedAt(t.Context(), payer, root)); !owed.Of("USD").Equals64(want) {
			t.Errorf("the desk owed %v, want %d", owed, want)
		}
	}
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
	tr.expectBooks(desk, deposit-350, 0, 0)
}
