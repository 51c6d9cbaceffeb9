package client_test

import (
	"fmt"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestATakeoverLeapsOverWhatHasNoUnhandledNotes(t *testing.T) {
	const stretch = 3*format.MaxHeaders + 100
	d, payee := newKeepingDesk(t), client.GenerateKey()
	first := d.claim(d.options)
	d.send(client.Payment{To: d.key.Address(), Asset: "USD", Amount: stretch, Memo: []byte("old")})
	try.OK(t, first.Receive(t.Context()))
	for i := range stretch {
		try.Value(first.Pay(t.Context(), fmt.Sprint(i), usd(payee, 1)))
	}
	d.order(first, "new", "newer")
	first.Crash()

	var last, longestStep uint64
	options := d.options
	options.Progress = func(done, _ uint64) { // each part of a takeover counts from 0
		last, longestStep = done, max(longestStep, done-min(last, done))
	}
	standby := d.claim(options)
	if longestStep < 2*format.MaxHeaders {
		t.Errorf("the standby read every page of the chain: its longest step was %d transitions", longestStep)
	}
	d.expectStory(standby, "old", "paid elsewhere", "new", "newer")
	if balance := standby.State().Balances.Of("USD"); !balance.Equals64(20) {
		t.Errorf("the balance is %v, want 20", balance)
	}
}

// A read for each transition would make a takeover as slow as its unhandled notes are many.
func TestATakeoverReadsNoPolicyForNotesThatWereJudged(t *testing.T) {
	d := newKeepingDesk(t)
	first := d.claim(d.options)
	d.order(first, "a", "b")
	first.Crash()
	try.OK(t, d.client.SpoilEarlyPolicy(t.Context(), d.key))
	standby := d.open(d.client, d.key, client.WriterOptions{KeepUnhandled: true}) // with no Accept, which needs no policy
	try.OK(t, standby.Claim(t.Context()))
	d.expectStory(standby, "a", "b")
}
