package client_test

import (
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/seal"
	"noterelay.example/noterelay/internal/testnet/try"
)

func (tr *treasury) add(key client.Key) *client.Account {
	return tr.amend(func(r *client.Roster) { r.Joined = append(r.Joined, key.Address()) }, tr.desks...)
}

// joinAsElder has a key join as under an earlier release. It returns what its transitions must state.
func (tr *treasury) joinAsElder(key client.Key, account *client.Account) (public format.Public) {
	tr.t.Helper()
	public.Custody.Recovery = recoveryOf(key).Secret.Address()
	public.Roster, _ = public.Roster.Next(1, account)
	x := &format.Transition{Header: format.Header{Partition: key.Address(), Number: 1, Account: account.ID(tr.Network)}, Binding: account, Change: public.Bytes()}
	x.Marks = account.NextMarks(x.Account, nil, nil)
	ledger.Record(tr.Network, key, x, nil, ledger.Change{Registered: true}, format.MaxChange)
	x.Sign(tr.Network, key)
	try.OK(tr.t, tr.client.Submit(tr.t.Context(), key, x))
	return public
}

func (tr *treasury) expectOwed(desk client.Key, want uint64) {
	tr.t.Helper()
	head := try.Value(tr.client.Head(tr.t.Context(), desk, desk.Address()))
	if got := try.Value(tr.client.Owed(tr.t.Context(), desk, head.Number)).Of("USD"); !got.Equals64(want) {
		tr.t.Fatalf("the desk owes %v, want %d", got, want)
	}
}

func TestAPaymentToADeskThatJoinsLaterLeavesNoDebt(t *testing.T) {
	tr, newcomer := newBareTreasury(newWorld(t), 2), client.GenerateKey()
	payer := tr.desks[0]
	tr.payOwed(payer, newcomer, 400, client.Route{})
	account := tr.add(newcomer)
	tr.payOwed(payer, newcomer, 600, client.Route{})
	tr.expectOwed(payer, deposit)

	tr.joinAsElder(newcomer, account)
	tr.receiveWith(newcomer, client.WriterOptions{Account: account, Credit: &client.Policy{}}, 2)
	tr.expectBalance(newcomer, deposit)
	tr.expectOwed(payer, 0)
	try.OK(t, tr.client.CheckWoundUp(t.Context(), payer))
	tr.expectAccount(newcomer, 0, payer)
	if debt := tr.recordsOf(payer)[ledger.OwedKey(newcomer.Address(), "USD")]; debt != "" {
		t.Error("the void debt stays")
	}
	tr.expectAccount(newcomer, 0)
}

func TestADeskThatJoinsAfterTheUpgradeGetsItsEarlierMoneyOnce(t *testing.T) {
	for _, sweptFirst := range []bool{true, false} {
		tr, newcomer := newBareTreasury(newWorld(t), 2), client.GenerateKey()
		payer := tr.desks[0]
		tr.payOwed(payer, newcomer, 400, client.Route{})
		tr.addTellers()
		if sweptFirst {
			tr.receive(payer, 0)
		}
		tr.receiveWith(newcomer, client.WriterOptions{Account: tr.add(newcomer), Credit: &client.Policy{}}, 1)
		if !sweptFirst {
			tr.expectBalance(newcomer, 0)
			tr.expectOwed(payer, 400)
		}
		tr.settleUntil(400, payer, newcomer)
		tr.expectAccount(newcomer, 0)
	}
}

func TestAPayeeThatJoinsLeavesAnEarlierRootsDebtAlone(t *testing.T) {
	tr, newcomer := newBareTreasury(newWorld(t), 2), client.GenerateKey()
	payer := tr.desks[0]
	rootWith := func(account *client.Account, desk client.Key) (root *client.Root) {
		tr.eventually("the root", func() bool {
			root = try.Value(tr.client.Root(t.Context(), payer, account))
			return root.Number(account.Index(desk.Address())) == tr.head(desk)
		})
		return root
	}
	tr.payOwed(payer, newcomer, 400, client.Route{})
	before := rootWith(tr.account, payer)
	account := tr.add(newcomer)
	tr.joinAsElder(newcomer, account)
	tr.receiveWith(newcomer, client.WriterOptions{Account: account, Credit: &client.Policy{}}, 1)
	for root, want := range map[*client.Root]uint64{before: 400, rootWith(account, newcomer): 0} {
		if owed := try.Value(tr.client.OwedAt(t.Context(), payer, root)); !owed.Of("USD").Equals64(want) {
			t.Errorf("the desk owed %v, want %d", owed, want)
		}
	}
}

func TestADeskCannotSpendAgainWhatItWasPaidBeforeItJoined(t *testing.T) {
	tr, newcomer := newBareTreasury(newWorld(t), 2), client.GenerateKey()
	payer := tr.desks[0]
	tr.payOwed(payer, newcomer, 400, client.Route{})
	account := tr.add(newcomer)
	tr.joinAsElder(newcomer, account)
	tr.receiveWith(newcomer, client.WriterOptions{Account: account, Credit: &client.Policy{}}, 1)
	var public format.Public
	public.Roster, _ = public.Roster.Next(1, account)
	tr.extend(newcomer, public, seal.OutputKey{}, payer.Address(), seal.Content{Asset: "USD", Amount: 400, Route: client.Route{PassTo: new(payer.Address())}})
	tr.receive(payer, 1)
	tr.expectBalance(payer, deposit-400)
}

func TestAWalletThatIsNamedAsADeskStillSpendsItsMoneyOnce(t *testing.T) {
	tr := newBareTreasury(newWorld(t), 2)
	desk, shop := tr.desks[0], tr.desks[1]
	wallet := tr.earlierWallet(desk)
	tr.add(wallet)
	wages := tr.payOwed(desk, wallet, 50, client.Route{})
	tr.expectAccount(wallet, 150, desk)
	tr.pay(wallet, usd(shop, 150))
	tr.settleUntil(deposit+150, shop)
	tr.returnTo(desk, wallet, wages)
	tr.expectBooks(desk, deposit-50, 0, 0)
}
