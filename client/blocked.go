package client

import (
	"context"
	"time"

	"golang.org/x/time/rate"

	"noterelay.example/noterelay/internal/pause"
)

// While a teller takes a mailbox for full, it omits advices to it and refuses payments. Once the operators have delivered
// what waited, nothing tells a wallet that its balance is old. So the teller asks them when that is.

const (
	checkRoomEvery      = 500 * time.Millisecond // for one mailbox
	roomChecksPerSecond = 16                     // for all
	unheardChecks       = 16                     // that are not believed, unless one has found notes waiting
)

// block has the writer take a mailbox for full until a time, at the latest.
func (w *Writer) block(mailbox Address, until time.Time) {
	if !until.After(w.duties.blocked[mailbox]) {
		return
	}
	w.duties.blocked[mailbox] = until
	if !w.isTeller() || w.core.Now.Before(w.duties.lowDisksUntil) {
		return
	}
	if w.duties.roomChecks == nil {
		w.duties.roomChecks = rate.NewLimiter(min(rate.Limit(w.client.pool.Rate())/repeatShare, roomChecksPerSecond), 1)
	}
	pace := w.duties.roomChecks
	go func() {
		ctx, cancel := context.WithDeadline(w.life, until)
		defer cancel()
		if w.awaitRoomIn(ctx, mailbox, pace) {
			w.post(func() {
				delete(w.duties.blocked, mailbox)
				w.releaseBy(w.core.Now)
			})
		}
	}()
}

// awaitRoomIn reports whether no note waits for a mailbox any more. An operator may not have heard yet that any did.
func (w *Writer) awaitRoomIn(ctx context.Context, mailbox Address, pace *rate.Limiter) bool {
	for doubts := unheardChecks; pace.Wait(ctx) == nil; pause.For(ctx, checkRoomEvery) {
		switch {
		case w.client.mishapsOf(ctx, w.key.Address(), mailbox).heldBack:
			doubts = 0
		case doubts == 0:
			return true
		default:
			doubts--
		}
	}
	return false
}
