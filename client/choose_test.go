package client_test

import (
	"testing"

	"noterelay.example/noterelay/client"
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
