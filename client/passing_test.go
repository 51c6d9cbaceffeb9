package client_test

import (
	"context"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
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

func TestAPurchaseDoesNotWaitWhileItsShopAsksAboutAnEarlierNote(t *testing.T) {
	tr := newTreasury(newWorld(t), 2)
	phone, shop := tr.device(tr.paidWallet(900)), tr.desks[1]
	asking, answer := make(chan struct{}), make(chan struct{})
	ask, letAnswer := sync.OnceFunc(func() { close(asking) }), sync.OnceFunc(func() { close(answer) })
	c := tr.connect(client.Options{})
	c.WatchCalls(func(body codec.Value) {
		if lookup, is := body.(*wire.Lookup); is && lookup.Note == wire.SignerInUse(client.Address{}) {
			ask() // whether a message's sender has replaced its key
			<-answer
		}
	})
	memos := make(chan string, 8)
	writer := tr.open(c, shop, client.WriterOptions{OnCommit: func(e *client.Event) {
		for _, n := range e.Received {
			memos <- string(n.Memo)
		}
	}})
	ctx, stop := context.WithCancel(t.Context())
	var following sync.WaitGroup
	following.Go(func() { _ = writer.Follow(ctx) })
	defer following.Wait()
	defer stop()
	defer letAnswer()
	expectNext := func(want string) {
		t.Helper()
		tr.eventually(want, func() bool { return len(memos) > 0 })
		if got := <-memos; got != want {
			t.Fatalf("the shop has committed %q, want %q", got, want)
		}
	}

	tr.send(withMemo(usd(shop, 0), "message"))
	tr.eventually("a question about the message", func() bool {
		select {
		case <-asking:
			return true
		default:
			return false
		}
	})
	for _, memo := range []string{"lamp", "chair", "rug", "vase"} { // more pages than the writer holds in turn
		p := withMemo(usd(shop, 1), memo)
		expect(t, result(phone.Pay(t.Context(), phone.NewID(p), p)), client.Saved)
		expectNext(memo)
		if memo == "lamp" {
			tr.pay(tr.desks[0], withMemo(usd(shop, 5), "desk"))
		}
	}
	letAnswer()
	expectNext("message")
	expectNext("desk")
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
