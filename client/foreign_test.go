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
