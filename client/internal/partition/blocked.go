package partition

import (
	"context"
	"time"

	"golang.org/x/time/rate"

	"noterelay.example/noterelay/client/internal/wallets"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/pause"
)

// While a writer takes a mailbox for full, it holds its notes for that. A teller also sends back payments to that
// wallet, and drops its orders. So each writer asks the operators when there is room again.

const (
	checkRoomEvery      = 500 * time.Millisecond // for one mailbox
	roomChecksPerSecond = 16                     // for all
	unheardChecks       = 16                     // that are not believed, unless one has found notes waiting
)

// Block has the writer take a mailbox for full until a time, at the latest.
func (w *Writer) Block(mailbox format.Address, until time.Time) {
	if !until.After(w.duties.blocked[mailbox]) {
		return
	}
	w.duties.blocked[mailbox] = until
	if w.duties.roomChecks == nil {
		w.duties.roomChecks = rate.NewLimiter(min(rate.Limit(w.Client.Pool.Rate())/repeatShare, roomChecksPerSecond), 1)
	}
	pace := w.duties.roomChecks
	go func() {
		ctx, cancel := context.WithDeadline(w.Life, until)
		defer cancel()
		room := w.awaitRoomIn(ctx, mailbox, pace)
		w.Post(func() {
			if room {
				delete(w.duties.blocked, mailbox)
			}
			w.releaseBy(w.Core.Now) // or else its time is up
		})
	}()
}

// awaitRoomIn reports whether no note waits for a mailbox any more. An operator may not have heard yet that any did.
func (w *Writer) awaitRoomIn(ctx context.Context, mailbox format.Address, pace *rate.Limiter) bool {
	for doubts := unheardChecks; pace.Wait(ctx) == nil; pause.For(ctx, checkRoomEvery) {
		switch {
		case wallets.MishapsOf(ctx, w.Client, w.Key.Address(), mailbox).HeldBack:
			doubts = 0
		case doubts == 0:
			return true
		default:
			doubts--
		}
	}
	return false
}
