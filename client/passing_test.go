package client_test

import (
	"context"
	"slices"
	"strings"
	"sync"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestAShopCreditsNewPurchasesBeforeItsBacklogAndNothingElse(t *testing.T) {
	const backlog = 120 // of 200 KiB, which is more than a writer holds at once
	tr := newTreasury(newWorld(t), 2)
	wallet, shop := tr.paidWallet(100), tr.desks[1]
	for range backlog / 8 {
		tr.send(slices.Repeat([]client.Payment{withMemo(usd(shop, 1), strings.Repeat("x", 200<<10))}, 8)...)
	}
	phone := tr.device(wallet)
	buy := func(memo string) {
		p := withMemo(usd(shop, 10), memo)
		expect(t, result(phone.Pay(t.Context(), phone.NewID(p), p)), client.Saved)
	}

	var mu sync.Mutex
	var committed []string
	signing, seen := make(chan struct{}, 1), make(chan struct{})
	see := sync.OnceFunc(func() { close(seen) })
	defer see()
	writer := tr.open(tr.client, shop, client.WriterOptions{
		MaxNotes: 4,
		Accept: func(n *client.Incoming) bool {
			n.Memo = n.Memo[:min(len(n.Memo), 4)]
			if string(n.Memo) == "lamp" {
				see()
			}
			return true
		},
		OnSign: func(e *client.Event) { // it holds up the backlog, so only a purchase that passes can end this
			if len(e.Received) > 0 {
				select {
				case signing <- struct{}{}:
				default:
				}
				<-seen
			}
		},
		OnCommit: func(e *client.Event) {
			mu.Lock()
			defer mu.Unlock()
			for _, n := range e.Received {
				committed = append(committed, string(n.Memo))
			}
		},
	})
	ctx, stop := context.WithCancel(t.Context())
	var following sync.WaitGroup
	following.Go(func() { _ = writer.Follow(ctx) })
	defer following.Wait()
	defer stop()

	<-signing
	tr.pay(tr.desks[0], withMemo(usd(shop, 5), "desk"))
	buy("lamp")
	tr.eventually("every note", func() bool {
		mu.Lock()
		defer mu.Unlock()
		return len(committed) >= backlog+2
	})
	try.OK(t, writer.Receive(t.Context()))
	mu.Lock()
	defer mu.Unlock()
	lamp, desk := slices.Index(committed, "lamp"), slices.Index(committed, "desk")
	if len(committed) != backlog+2 || lamp < 0 || lamp >= backlog || desk != backlog+1 {
		t.Errorf("of %d notes, the purchase is at %d, and the desk's payment at %d", len(committed), lamp, desk)
	}
}
