package client_test

import (
	"testing"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestAnOldRepeatHoldsUpNoNewOrderOfItsDraft(t *testing.T) {
	c := newCounter(t)
	old, fresh := c.orderAt(-time.Hour), c.orderAt(-2*time.Hour) // neither is new by its time, so each takes a search
	first := c.runTeller(c.teller, client.WriterOptions{})
	c.buy(old, 99)
	c.archive(first)
	try.OK(t, first.Close())

	c.sendSlip(c.wallet, old)
	c.sendSlip(c.wallet, fresh)
	teller := c.open(c.client, c.teller, client.WriterOptions{})
	mend := teller.FailToFetch(old.Ref)
	try.OK(t, teller.Claim(t.Context()))
	go func() { _ = teller.Follow(t.Context()) }() // a teller that stops fails whatever waits for it
	c.told(slip.Paid, 98)
	mend()
	c.told(slip.Paid, 98) // the repeat, which pays nothing
}
