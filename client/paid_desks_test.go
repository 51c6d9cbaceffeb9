package client_test

import (
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestAnEarlierPaymentToAnotherTreasurysDeskGoesBackBeforeTheSweep(t *testing.T) {
	w := newWorld(t)
	foreign := newBareTreasury(w, 1).desks[0]
	tr := newBareTreasury(w, 1)
	tr.payOwed(tr.desks[0], foreign, 40, client.Route{})
	tr.receive(foreign, 1)
	tr.receive(tr.desks[0], 1)
	tr.expectBooks(tr.desks[0], deposit, 0, 0)
}

func TestWhatWasSweptToAnotherTreasurysDeskIsSettledFromSuspense(t *testing.T) {
	w := newWorld(t)
	foreign := newBareTreasury(w, 1).desks[0]
	tr := newBareTreasury(w, 1)
	desk := tr.desks[0]
	tr.payOwed(desk, foreign, 40, client.Route{})
	tr.addTellers()
	tr.receive(desk, 0)
	home := tr.home(foreign)
	tr.awaitUSD(home, 40)

	tr.receive(foreign, 1)
	tr.receive(desk, 1)
	tr.awaitUSD(home, 0)
	for _, host := range tr.tellerWriters {
		try.OK(t, host.Close())
	}
	try.OK(t, tr.settle(home, tr.expectBooks(home, 0, 0, 40)[0], client.Decision{To: client.ToWallet, Wallet: new(desk.Address())}))
	tr.settleUntil(deposit, desk)
}

// A join that was in doubt at the upgrade can commit after a colleague has swept.
func TestAnEarlierJoinThatCommitsAfterTheSweepMakesNoMoney(t *testing.T) {
	tr, late := newBareTreasury(newWorld(t), 2), client.GenerateKey()
	tr.payOwed(tr.desks[0], late, 400, client.Route{})
	account := tr.add(late)
	tr.addTellers()
	tr.receive(tr.desks[0], 0)
	tr.awaitUSD(tr.home(late), 400)
	tr.joinAsElder(late, account)
	tr.receiveWith(late, client.WriterOptions{Account: tr.account, Credit: &client.Policy{}}, 1)
	tr.expectBalance(late, 400)
	tr.awaitUSD(tr.home(late), 0)
}

func TestADeskDoesNotSayThatACreditToItsOpenAccountGoesBack(t *testing.T) {
	tr := newTreasury(newWorld(t), 2)
	newcomer := tr.paidWallet(50)
	tr.eventually("an open account", func() bool { return try.Value(tr.client.Balance(t.Context(), newcomer)).Accounts[0].Open })
	desk := tr.open(tr.client, newcomer, client.WriterOptions{Account: tr.add(newcomer), Credit: &client.Policy{}})
	try.OK(t, desk.Receive(t.Context()))
	for _, event := range try.All(desk.Events(0)) {
		for _, note := range event.Received {
			if note.Returned {
				t.Errorf("%d %s are said to go back", note.Amount, note.Asset)
			}
		}
	}
	tr.settleUntil(50, newcomer)
}
