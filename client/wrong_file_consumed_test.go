package client_test

import (
	"testing"

	"noterelay.example/noterelay/client"
)

func TestAnotherTreasurysNetworkFileCallsNoWalletEmptyOnceItHasReceived(t *testing.T) {
	w := newWorld(t, withWeb)
	elsewhere, tr := found(w, 1, 1), found(w, 1, 1)
	id := elsewhere.account.ID(w.Network)
	wallet, rent, other := client.GenerateKey(), usd(client.GenerateKey(), 50), tr.distrustful(id)
	other.Network.Tellers = map[client.Hash][]client.Address{id: w.Network.Tellers[id]}
	tr.pay(tr.desks[0], usd(wallet, 100))
	tr.awaitUSD(wallet, 100)
	other.receive(wallet, 0)
	other.expectWrongFile(wallet, "rent", rent, true)
	expect(t, result(tr.device(wallet).Pay(t.Context(), "rent", rent)), client.Saved)
}
