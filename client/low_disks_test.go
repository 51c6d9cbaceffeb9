package client_test

import (
	"testing"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet"
	"noterelay.example/noterelay/internal/testnet/try"
)

// lowMarket is a treasury with one teller, whose operators' disks a test can fill.
func lowMarket(t *testing.T, desks int) (*treasury, *testnet.FillingDisks) {
	disks := new(testnet.FillingDisks)
	return found(newWorld(t, disks.Fit), desks, 1), disks
}

// makeRoom returns once no operator's disk is low.
func (w *world) makeRoom(disks *testnet.FillingDisks) {
	disks.Empty()
	w.eventually("room", func() bool {
		for _, o := range w.client.Status(w.t.Context()).Operators {
			if o.Health.DiskFull {
				return false
			}
		}
		return true
	})
}

func TestLowDisksMakeNoMailboxCountAsFull(t *testing.T) {
	tr, disks := lowMarket(t, 1)
	desk, wallet, ctx := tr.desks[0], tr.paidWallet(100), t.Context()
	brief := client.Offer{Asset: "USD", Amount: 100, For: "EUR", Want: 100, Life: 30 * time.Minute}
	try.Value(tr.device(wallet).Offer(ctx, "q1", brief))
	try.OK(t, tr.tellerWriters[0].Close())
	disks.Fill(ctx, tr.client)
	later := patient
	later.Now = func() time.Time { return time.Now().Add(time.Hour) }
	teller := tr.open(tr.connect(later), tr.tellers[0], client.WriterOptions{})
	go func() { _ = teller.Follow(ctx) }() // a teller that stops fails whatever waits for it
	tr.eventually("the refusal of the release", teller.KnowsOfLowDisks)

	tr.makeRoom(disks)
	tr.pay(desk, usd(wallet, 50))
	tr.awaitUSD(wallet, 150)
}
