package bench

import (
	"context"
	"errors"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/bench/figures"
	"noterelay.example/noterelay/internal/bench/history"
	"noterelay.example/noterelay/internal/bench/hops"
	"noterelay.example/noterelay/internal/bench/workload"
	"noterelay.example/noterelay/internal/pause"
)

// A tracer follows a sample of the payments through whichever of their wallets, desks and tellers this process runs.
// A nil one follows none.
type tracer struct {
	*hops.Log

	mu       sync.Mutex
	unrooted map[history.Party][]unrooted // by desk, oldest first
}

// An unrooted payment was consumed by a desk's transition, which no root has covered yet.
type unrooted struct {
	ref    client.Ref
	number uint64
}

// traceInto writes the file as the run goes, so that one which collapses leaves its hops too.
func (r *run) traceInto(ctx context.Context, path string) (stop func() error, _ error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	r.tracer = &tracer{Log: hops.NewLog(file), unrooted: map[history.Party][]unrooted{}}
	stopFlushing := inBackground(ctx, func(ctx context.Context) {
		for pause.For(ctx, time.Second) && r.tracer.Flush() == nil {
		}
	})
	return func() error { stopFlushing(); return errors.Join(r.tracer.Flush(), file.Close()) }, nil
}

func (t *tracer) follows(ref client.Ref) bool { return t != nil && t.Follows(ref[:]) }

// mark takes the number of the desk or teller at which a payment is, or of the load process for a wallet.
func (t *tracer) mark(ref client.Ref, hop hops.Hop, at history.Time, where int) {
	if t.follows(ref) && at != 0 && at != history.Never {
		t.Add(ref[:], hop, at, where)
	}
}

// traceDue begins a payment's trail.
func (r *run) traceDue(ref client.Ref, due hops.Hop, t *figures.Timing, where int) {
	r.tracer.mark(ref, due, t.Due, where)
	atShop := func(e workload.Event) bool { return e.Desk != nil && *e.Desk == int(t.Desk) }
	if r.tracer.follows(ref) && slices.ContainsFunc(r.Events, atShop) {
		r.tracer.mark(ref, hops.ShopAway, t.Due, int(t.Desk))
	}
}

// traceTransition marks the payments that a member has signed for, or committed.
func (r *run) traceTransition(e *client.Event, payer, teller, shop hops.Hop) {
	member, isMember := r.members[e.Partition]
	if r.tracer == nil || !isMember {
		return
	}
	now, receiver := history.Now(), shop
	if r.isTeller[e.Partition] {
		receiver = teller
	}
	for i := range e.Paid {
		r.tracer.mark(e.Paid[i].Ref, payer, now, member)
	}
	for i := range e.Received {
		ref := e.Received[i].Ref
		r.tracer.mark(ref, receiver, now, member)
		if receiver == hops.ShopCommitted && r.tracer.follows(ref) {
			r.tracer.awaitRoot(history.PartyOf(e.Partition), unrooted{ref, e.Number})
		}
	}
}

func (t *tracer) awaitRoot(desk history.Party, u unrooted) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.unrooted[desk] = append(t.unrooted[desk], u)
}

// rooted settles the payments that a root covers.
func (t *tracer) rooted(read *history.RootRead) {
	if t == nil {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	for desk, leaf := range read.Leaves {
		for waiting := t.unrooted[leaf.Partition]; len(waiting) > 0 && waiting[0].number <= leaf.Number; waiting = waiting[1:] {
			t.mark(waiting[0].ref, hops.Settled, read.End, desk)
			t.unrooted[leaf.Partition] = waiting[1:]
		}
	}
}

// milestones are the times at which a session first had a socket, and first sent a note.
type milestones struct{ dialled, sent atomic.Uint64 }

// watch has a visit's client report them.
func (m *milestones) watch(o *client.Options) {
	dial, onSent := o.Dial, o.OnSent
	if dial == nil { // the visit is off the clock
		return
	}
	o.Dial = func(ctx context.Context, operator int, address string) (net.Conn, error) {
		conn, err := dial(ctx, operator, address)
		if err == nil {
			m.dialled.CompareAndSwap(0, uint64(history.Now()))
		}
		return conn, err
	}
	o.OnSent = func() {
		m.sent.CompareAndSwap(0, uint64(history.Now()))
		if onSent != nil {
			onSent()
		}
	}
}

// tracePurchase marks what the wallet saw of a purchase.
// What its session had done before it was due took no time.
func (r *run) tracePurchase(o *order, t *figures.Timing, v verdict) {
	if r.tracer == nil {
		return
	}
	ref := client.RefOfID(o.id)
	r.traceDue(ref, hops.PurchaseDue, t, r.Part)
	r.tracer.mark(ref, hops.Dialled, max(t.Due, o.dialled), r.Part)
	r.tracer.mark(ref, hops.Sent, max(t.Due, o.dialled, o.sent), r.Part)
	r.tracer.mark(ref, hops.Receipt, v.acked, r.Part)
	if v.Outcome != client.InDoubt {
		r.tracer.mark(ref, hops.Verdict, v.known, r.Part)
	}
}
