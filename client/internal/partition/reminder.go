package partition

import (
	"cmp"
	"context"
	"time"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/money"
	"noterelay.example/noterelay/internal/pause"
)

// A teller's standby takes over only beside a note that waits, and some duties need none. So when the register shows
// one that is overdue, the standby sends the teller a note. A host that lives consumes it, and is not fenced.
// Low disks refuse it, so no hosts take turns over a duty that waits for room.

const (
	overdueAfter = 2 * time.Second
	// What is held may wait for a full mailbox for ever, which only a try can tell.
	remindOfHeldEvery = time.Minute
)

// RemindOfDuties does that until ctx ends. It goes by what Prepare has read.
func (w *Writer) RemindOfDuties(ctx context.Context) {
	known, stillSince := w.Book.Register.Known(), time.Now()
	for pause.For(ctx, overdueAfter) {
		if now := w.Book.Register.Known(); now != known {
			known, stillSince = now, time.Now()
		} else if w.hasOverdueDuty(time.Since(stillSince)) {
			note := api.OpaqueAt(w.Client.Net, w.Key.Address(), w.Client.Now(), nil, []byte("a duty is overdue"))
			w.Client.SendNotes(ctx, note) // after a failure the next round tries again
		}
	}
}

// hasOverdueDuty is for a chain that has stood still so long. Prepare meets any error of the register.
func (w *Writer) hasOverdueDuty(still time.Duration) bool {
	overdue := slip.At(w.Client.Now().Add(-overdueAfter))
	expired, _ := w.Book.Register.NextKey(money.ExpiryTable, money.ExpiriesFrom(overdue))
	var held string
	if still >= remindOfHeldEvery {
		held, _ = w.nextHeld(money.HeldTable)
	}
	return cmp.Or(expired, held) != ""
}
