package client

import (
	"context"
	"slices"

	"noterelay.example/noterelay/client/internal/link"
	"noterelay.example/noterelay/internal/format/wire"
)

// What a desk owes a closed desk covers the payments which that one consumed, and those which will bounce. Its heir may give up
// only the first kind, and a sum does not tell them apart. So the heir's return waits until every bounce has been booked.

// clearances lists the closed desks of which no payment is still to come back, or with false those that are being looked into.
// A draft strikes a desk off as soon as it owes that one more. Only the loop uses it.
type clearances map[Address]bool

// yieldToBounces postpones the heirs' returns that could take what a bounce needs. It runs outside the loop.
func (w *Writer) yieldToBounces(ctx context.Context, notes []Incoming) {
	cleared := map[Address]bool{}
	for i := range notes {
		note := &notes[i]
		if !note.givenUp || note.postponed {
			continue
		}
		if _, asked := cleared[note.From]; !asked {
			cleared[note.From] = w.clear(ctx, note.From)
		}
		note.postponed = !cleared[note.From]
	}
}

// clear reports whether all that will come back from a closed desk has been booked.
func (w *Writer) clear(ctx context.Context, desk Address) (cleared bool) {
	var unsent []*pending
	w.inLoop(func() {
		cleared = w.departures.cleared[desk]
		w.departures.cleared[desk] = cleared
		w.anyPending(func(p *pending) bool { unsent = append(unsent, p); return false })
	})
	if cleared {
		return true
	}
	committed := func() bool { return !w.anyPending(func(p *pending) bool { return slices.Contains(unsent, p) }) }
	if w.await(ctx, committed) != nil {
		return false
	}
	if coming, err := w.bounceMayCome(ctx, desk); coming || err != nil {
		return false
	}
	w.inLoop(func() {
		_, cleared = w.departures.cleared[desk]
		if cleared {
			w.departures.cleared[desk] = true
		}
	})
	return cleared
}

// bounceMayCome looks in the order in which a bounce moves, so it misses none that moves meanwhile.
func (w *Writer) bounceMayCome(ctx context.Context, closed Address) (bool, error) {
	account, err := w.refreshAccount(ctx, w.account.Load())
	if err != nil {
		return false, err
	}
	known := standings{}
	for _, payer := range account.Partitions {
		// The line goes through desks that have not left yet, too.
		line, elsewhere, err := known.line(ctx, w.client, payer, func(a Address, _ *wire.Standing) bool { return a == w.key.Address() })
		if err != nil {
			return false, err
		}
		if elsewhere {
			continue
		}
		hops := [][2]Address{{payer, closed}, {closed, payer}}
		for _, leaver := range line[:len(line)-1] {
			if !known[leaver].Closed { // it may have handed its debts over, and its bounces follow only once it has left
				return true, nil
			}
			hops = append(hops, [2]Address{leaver, closed}) // which also tells of that desk's bounces on their way to an heir
		}
		for _, hop := range hops {
			call := link.Call{Body: &wire.AskStanding{Mailbox: hop[0], Towards: &hop[1]}, Key: &w.key}
			// What the closed desk itself has paid is no bounce, and may be waiting for the room that these returns take.
			standing, _, err := link.Do[*wire.Standing](ctx, w.client.pool, call, nil)
			if err != nil || standing.Bouncing || standing.Sending && hop[0] != closed {
				return true, err
			}
		}
	}
	for note, err := range w.client.Inbox(ctx, w.key) {
		if err != nil || note.Stamp.IsBounce() && note.From == closed && note.Returns != nil && account.Index(note.Returns.Partition) >= 0 {
			return true, err
		}
	}
	return false, nil
}
