package client_test

import (
	"testing"

	"noterelay.example/noterelay/client"
)

func TestAnotherTreasurysNetworkFileCallsNoWalletEmptyOnceItHasReceived(t *testing.T) {
	_, tr, other := withOnlyOneOfTwo(t)
	wallet, rent := client.GenerateKey(), usd(client.GenerateKey(), 50)
	tr.pay(tr.desks[0], usd(wallet, 100))
	tr.awaitUSD(wallet, 100)
	other.receive(wallet, 0)
	other.expectWrongFile(wallet, "rent", rent, true)
	expect(t, result(tr.device(wallet).Pay(t.Context(), "rent", rent)), client.Saved)
}
