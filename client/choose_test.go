package client_test

import (
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestAWalletLearnsWhoseMoneyAPayeeAccepts(t *testing.T) {
	w, wallet, friend := newWorld(t), client.GenerateKey(), client.GenerateKey()
	a, b := newTreasury(w, 1), newTreasury(w, 1)
	w.Network.Trusted = append(w.Network.Trusted, a.account.ID(w.Network))
	w.pay(a.desks[0], usd(wallet, 1000))
	w.pay(b.desks[0], usd(wallet, 60))
	w.receive(wallet, 2)
	onlyB := client.WriterOptions{Accept: client.AcceptFrom(b.account.ID(w.Network))}

	w.pay(wallet, usd(friend, 50))
	w.receive(a.desks[0], 1)
	w.receiveWith(friend, onlyB, 1)
	w.receive(a.desks[0], 1)
	w.receive(wallet, 1)

	w.pay(wallet, usd(friend, 50))
	w.receive(b.desks[0], 1)
	w.receiveWith(friend, onlyB, 1)
	w.expectBalance(friend, 50)

	// Both treasuries together could cover this, but the desk would keep only its own treasury's part.
	w.pay(wallet, usd(a.desks[0], 1005))
	if note := w.receive(a.desks[0], 1)[0]; !note.Returned || note.Amount != 1005 {
		t.Errorf("the desk saw %+v", note)
	}
}

func TestWagesThatWereCreditedFromAnyoneCanBeSpent(t *testing.T) {
	tr, wallet := newTreasury(newWorld(t), 2), client.GenerateKey()
	tr.Network.Trusted = nil
	tr.pay(tr.desks[0], usd(wallet, 500))
	tr.receiveWith(wallet, client.WriterOptions{Credit: &client.Policy{Anyone: true}}, 1)
	tr.pay(wallet, usd(tr.desks[1], 500))
	tr.receive(tr.desks[0], 1)
	tr.receive(tr.desks[1], 1)
	tr.expectBalance(tr.desks[1], deposit+500)
}

func TestADeskIsPaidWithItsOwnTreasurysMoneyAtTheFirstTry(t *testing.T) {
	w, wallet := newWorld(t), client.GenerateKey()
	a, b := newTreasury(w, 2), newTreasury(w, 2)
	w.Network.Trusted = append(w.Network.Trusted, a.account.ID(w.Network))
	w.pay(a.desks[0], usd(wallet, 1000))
	w.pay(b.desks[0], usd(wallet, 60))
	w.receive(wallet, 2)
	for _, tr := range []*treasury{a, b} {
		w.pay(wallet, usd(tr.desks[1], 50))
		w.receive(tr.desks[0], 1)
		w.receive(tr.desks[1], 1)
		w.expectBalance(tr.desks[1], deposit+50)
	}
}

// Release b39d9fb recorded no desk's account, and 07626a5 could record the first trusted one in its place.
func TestAnUpgradedWalletSpendsAllItsMoneyOfTheSecondTreasury(t *testing.T) {
	first := client.Hash{1}
	for name, record := range map[string][]byte{"no record": nil, "a wrong record": first[:]} {
		t.Run(name, func(t *testing.T) {
			tr, wallet := newTreasury(newWorld(t), 2), client.GenerateKey()
			older, newer, second := tr.desks[0], tr.desks[1], tr.account.ID(tr.Network)
			tr.Network.Trusted = []client.Hash{first, second}
			tr.pay(older, usd(wallet, 100))
			tr.pay(newer, usd(wallet, 100))

			backing := ledger.Backing{{Desk: older.Address(), Amount: 100}, {Desk: newer.Address(), Amount: 100}}
			change := ledger.Change{Registered: true, Edits: []ledger.Edit{
				{Key: ledger.AccountKey(older.Address()), Value: record},
				{Key: ledger.AccountKey(newer.Address()), Value: second[:]},
				{Key: ledger.BackingKey("USD"), Value: codec.Encode(&backing)},
			}}
			try.OK(t, change.Balances.Credit("USD", 200))
			earlier := &format.Transition{Header: format.Header{Partition: wallet.Address(), Number: 1}}
			ledger.Record(tr.Network, wallet, earlier, nil, change, format.MaxChange)
			earlier.Sign(tr.Network, wallet)
			try.OK(t, tr.client.Submit(t.Context(), wallet, earlier))

			tr.pay(wallet, usd(newer, 200))
			if note := tr.receive(newer, 1)[0]; note.Returned {
				t.Fatalf("the payment went back: %s", note.Discarded)
			}
			tr.receive(older, 1)
			tr.receive(newer, 1)
			tr.expectBalance(newer, deposit+100)
		})
	}
}
