package client_test

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/testnet/try"
)

// callsOf returns the calls of a new client's visit, sorted. It misses a writer's own claims and transitions.
func (w *world) callsOf(visit func(*client.Client)) string {
	var mu sync.Mutex
	var calls []string
	c := w.connect(client.Options{})
	defer c.Close()
	c.WatchCalls(func(body codec.Value) {
		mu.Lock()
		defer mu.Unlock()
		calls = append(calls, strings.TrimPrefix(fmt.Sprintf("%T", body), "*wire."))
	})
	visit(c)
	mu.Lock()
	defer mu.Unlock()
	return strings.Join(slices.Sorted(slices.Values(calls)), " ")
}

// expectCalls repeats a visit until it makes just these calls, since a slow teller or a lagging operator causes more.
func (w *world) expectCalls(what, want string, visit func(*client.Client)) {
	w.t.Helper()
	last := ""
	w.eventually(what+" that calls "+want, func() bool {
		calls := w.callsOf(visit)
		if calls != want && calls != last {
			w.t.Logf("%s called %s", what, calls)
		}
		last = calls
		return calls == want
	})
}

func pollOf(t *testing.T, key client.Key) func(*client.Client) {
	return func(c *client.Client) {
		for _, err := range c.Inbox(t.Context(), key) {
			try.OK(t, err)
		}
	}
}

func TestAWalletWritesItsSignOfUseOnceInItsLife(t *testing.T) {
	tr, key := newTreasury(newWorld(t), 1), client.GenerateKey()
	if calls := tr.callsOf(pollOf(t, key)); calls != "AskStanding Fetch Submit" {
		t.Errorf("the first poll called %s", calls)
	}
	tr.expectCalls("a later poll", "AskStanding Fetch", pollOf(t, key))
}

func TestAWalletWhoseChainHasBegunNeedsNoSignOfUse(t *testing.T) {
	tr, ctx, key := newTreasury(newWorld(t), 1), t.Context(), client.GenerateKey()
	message := func(c *client.Client) {
		try.Value(tr.open(c, key, client.WriterOptions{}).Pay(ctx, "", usd(tr.desks[0], 0)))
	}
	if calls := tr.callsOf(message); strings.Contains(calls, "Submit") {
		t.Errorf("its first transition also called %s", calls)
	}
	tr.expectCalls("a poll", "Fetch", pollOf(t, key))
}

func TestTheCallsOfAWalletsVisits(t *testing.T) {
	tr, ctx := newTreasury(newWorld(t), 2), t.Context()
	key, lamp, saved := tr.paidWallet(deposit), usd(tr.desks[1], 1), new(client.Memory)
	visit := func(do func(*client.Writer)) func(*client.Client) {
		return func(c *client.Client) {
			w := try.Value(c.OpenWriter(ctx, key, client.WriterOptions{Memory: saved}))
			do(w)
			try.OK(t, w.Close())
		}
	}
	pay := func(w *client.Writer, id string) { expect(t, result(w.Pay(ctx, id, lamp)), client.Saved) }
	tr.callsOf(visit(func(w *client.Writer) { try.OK(t, w.Receive(ctx)) }))
	tr.expectCalls("a purchase", "Await Send", visit(func(w *client.Writer) { pay(w, w.NewID(lamp)) }))
	twoNamed := visit(func(w *client.Writer) { pay(w, client.NewPayID()); pay(w, client.NewPayID()) })
	tr.expectCalls("two purchases under plain ids", "Await Await ReadChain ReadChain Send Send Submit Submit", twoNamed)
	tr.expectCalls("a collection", "Fetch", visit(func(w *client.Writer) { try.Value(w.Collect(ctx)) }))
	tr.expectCalls("a poll", "Fetch", pollOf(t, key))
}
