package client_test

import (
	"testing"
	"time"

	"noterelay.example/noterelay/client"
)

func TestAPayersFastClockDelaysNoRecall(t *testing.T) {
	tr := newTreasury(newWorld(t), 1)
	payer, lost, ahead := tr.paidWallet(100), client.GenerateKey(), patient
	for tr.home(lost).Address() == tr.home(payer).Address() {
		lost = client.GenerateKey()
	}
	ahead.Now = func() time.Time { return time.Now().Add(24 * time.Hour) }
	expect(t, result(tr.open(tr.connect(ahead), payer, client.WriterOptions{}).Pay(t.Context(), "rent", usd(lost, 10))), client.Saved)
	tr.awaitFate(payer, "rent", client.Unclaimed)
	later := tr.open(tr.endClaimPeriod(), payer, client.WriterOptions{})
	expect(t, result(later.Recall(t.Context(), "rent")), client.Saved)
}
