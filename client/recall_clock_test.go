package client_test

import (
	"crypto/sha256"
	"testing"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/money"
	"noterelay.example/noterelay/internal/testnet/try"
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

// An earlier release's record of a payer's clock is one cause for this, and a full mailbox the other.
func TestARecallThatOnlyThePayersHomeDeniesIsRefused(t *testing.T) {
	tr := newTreasury(newWorld(t), 1)
	payer, lost := tr.paidWallet(100), client.GenerateKey()
	for tr.home(lost).Address() == tr.home(payer).Address() {
		lost = client.GenerateKey()
	}
	paid := try.Value(tr.device(payer).Pay(t.Context(), "rent", usd(lost, 10)))
	tr.awaitFate(payer, "rent", client.Unclaimed)
	for _, teller := range tr.tellerWriters {
		try.OK(t, teller.Close())
	}
	until := ledger.Sum{Lo: uint64(time.Now().Add(format.DefaultClaimPeriod + 24*time.Hour).UnixMilli())}
	credit := sha256.Sum256(codec.Encode(&slip.Recall{Payer: payer.Address(), Payee: lost.Address(), Ref: paid.Ref}))
	tr.record(tr.home(payer), ledger.Edit{Key: money.CreditTable + string(credit[:16]) + "\x02", Value: codec.Encode(&until)})
	later := tr.open(tr.endClaimPeriod(), payer, client.WriterOptions{})
	for range 2 {
		expect(t, result(later.Recall(t.Context(), "rent")), client.Refused, client.ErrTooSoon)
	}
}
