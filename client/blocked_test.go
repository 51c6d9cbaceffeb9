package client_test

import (
	"testing"
	"time"

	"noterelay.example/noterelay/client"
)

func TestATellerAnswersAgainOnceAMailboxHasRoom(t *testing.T) {
	tr, wallet, want, _ := overfill(t)
	tr.runTeller(tr.tellers[0], client.WriterOptions{}).BlockForAnHour(wallet.Address())
	device, tea := tr.open(tr.connect(client.Options{Timeout: 2 * time.Second}), wallet, client.WriterOptions{}), usd(tr.desks[0], 1)
	tr.eventually("a verdict", func() bool {
		tr.receive(wallet, 0)
		return result(device.Pay(t.Context(), "tea", tea)).Outcome == client.Saved
	})
	tr.awaitUSD(wallet, want-1)
}
