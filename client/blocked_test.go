package client_test

import (
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestATellerAdvisesAgainOnceAMailboxHasRoom(t *testing.T) {
	tr, wallet, want, _ := overfill(t)
	tr.runTeller(tr.tellers[0], client.WriterOptions{}).BlockForAnHour(wallet.Address())
	tr.pay(tr.desks[0], usd(wallet, 1))
	tr.awaitUSD(tr.tellers[0], want+1)
	tr.eventually("the right balance", func() bool {
		tr.receive(wallet, 0)
		return try.Value(tr.client.Balance(t.Context(), wallet)).Balances.Of("USD").Equals64(want + 1)
	})
}
