package client_test

import (
	"context"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestAShopCreditsNewPurchasesBeforeItsBacklogAndNothingElse(t *testing.T) {
	passBacklog(t, func(*treasury) {})
}

func TestPurchasesStillPassOnceTheOperatorsHaveForgottenTheCursors(t *testing.T) {
	passBacklog(t, func(tr *treasury) {
		for operator := range tr.Network.Operators {
			tr.Stop(operator)
			tr.Restart(operator)
			tr.AwaitVoting()
		}
	})
}

// passBacklog has a shop begin on a backlog, makes trouble, and then buys there.
func passBacklog(t *testing.T, trouble func(*treasury)) {
	const backlog = 160 // of 200 KiB, which is more than a writer holds at once
	tr := newTreasury(newWorld(t), 2)
	wallet, shop := tr.paidWallet(900), tr.desks[1]
	for range backlog / 8 {
		tr.send(slices.Repeat([]client.Payment{withMemo(usd(shop, 1), strings.Repeat("x", 200<<10))}, 8)...)
	}
	phone, lamp := tr.device(wallet), withMemo(usd(shop, 1), "lamp")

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
	trouble(tr)
	tr.pay(tr.desks[0], withMemo(usd(shop, 5), "desk"))
	all := backlog + 1
	tr.eventually("a purchase that passes", func() bool { // one may arrive before the reader has found the backlog's end
		expect(t, result(phone.Pay(t.Context(), phone.NewID(lamp), lamp)), client.Saved)
		all++
		select {
		case <-seen:
			return true
		case <-time.After(time.Second):
			return false
		}
	})
	tr.eventually("every note", func() bool {
		mu.Lock()
		defer mu.Unlock()
		return len(committed) >= all
	})
	try.OK(t, writer.Receive(t.Context()))
	mu.Lock()
	defer mu.Unlock()
	purchase, desk := slices.Index(committed, "lamp"), slices.Index(committed, "desk")
	if len(committed) != all || purchase < 0 || purchase >= backlog || desk <= backlog {
		t.Errorf("it has %d notes of %d: the first purchase at %d, and the desk's payment at %d", len(committed), all, purchase, desk)
	}
}
