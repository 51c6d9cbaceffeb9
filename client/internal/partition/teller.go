package partition

import (
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"noterelay.example/noterelay/client/internal/booking"
	"noterelay.example/noterelay/client/internal/folder"
	"noterelay.example/noterelay/client/internal/inspecting"
	"noterelay.example/noterelay/client/internal/statestore"
	"noterelay.example/noterelay/internal/clientcore/standby"
	"noterelay.example/noterelay/internal/clientcore/writer"
)

// What a teller's writer does unlike a desk's. Wallets wait for it, a standby watches it, and all that it knows is in its chain.

const (
	// A teller lets its notes gather, since a transition costs the nodes as much as 20 of them.
	// The busier it is, the longer, so that a wallet which pays alone does not wait for others. After a pause none waits.
	tellerPollEvery   = 10 * time.Millisecond
	tellerPollPerNote = 2 * time.Millisecond
	busyTellerPoll    = 40 * time.Millisecond
	// beatAfter leaves a beat the time to commit.
	beatAfter = standby.Beat * 3 / 4
	// flushAfter is how far a teller's folder may lag behind its chain.
	flushAfter = 100 * time.Millisecond

	// Each answer to a key that was never credited leaves an account for good.
	strangersPerSecond = 100
	strangersBurst     = 2000
)

// tellerDuties is what only a teller's loop keeps track of.
type tellerDuties struct {
	strangers *rate.Limiter
	holding   time.Time // since when it has had notes that are in no transition; or zero
	firstRead time.Time // when it first read its mailbox. It belongs to whoever has the mailbox's turn.
	flushDue  atomic.Bool
	expiring  expiring
	vacating  vacating
	inspector atomic.Pointer[inspecting.Inspector]
}

// PollEvery returns the time between the polls of a follower, at an operator that asks for work to gather so long.
// Its last page had so many new notes, and it holds so many that are not committed.
func PollEvery(teller bool, found, held int, gather time.Duration) time.Duration {
	if teller {
		return writer.Eased(min(tellerPollEvery+time.Duration(held)*tellerPollPerNote, busyTellerPoll), gather)
	}
	return writer.Shared(writer.Eased(pollEvery, gather), found)
}

// strangers returns the pace of the answers to keys that were never credited. Like returns, they get only a part of the token's rate.
func (w *Writer) strangers() *rate.Limiter {
	t := &w.duties.teller
	if t.strangers == nil {
		share := max(int(w.Client.Pool.Rate()/returnShare), 1)
		t.strangers = rate.NewLimiter(rate.Limit(min(share, strangersPerSecond)), min(share, strangersBurst))
	}
	return t.strangers
}

// inspector may be called by any goroutine.
func (w *Writer) inspector() *inspecting.Inspector {
	own := &w.duties.teller.inspector
	own.CompareAndSwap(nil, &inspecting.Inspector{
		Client: w.Client, Key: w.Key, Life: w.Life, Account: w.Account, Refresh: w.RefreshAccount,
	})
	return own.Load()
}

// untilBeat returns how long until a teller must show its standbys that it lives, although it can book none of its notes.
func (w *Writer) untilBeat(now time.Time) time.Duration {
	t := &w.duties.teller
	if !w.IsTeller() || len(w.Core.Pipeline()) > 0 || w.Core.Closing() || held(&w.intake) == 0 {
		t.holding = time.Time{}
		return never
	}
	if t.holding.Before(w.lastMade) || t.holding.IsZero() {
		t.holding = now
	}
	return t.holding.Add(beatAfter).Sub(now)
}

// held counts the notes that were fetched, and are not committed.
func held(in *booking.Intake) int {
	in.Mu.Lock()
	defer in.Mu.Unlock()
	held := len(in.Seen)
	for _, s := range in.Spent {
		held -= len(s.Ids)
	}
	return held
}

// mustStore reports whether a transition must be on the disk before it is sent, and returns the edits that must be there with it.
// A teller's need not, unless it makes a payment. The folder then needs all those before it too, to settle that after a crash.
func (w *Writer) mustStore(p *folder.Pending) (must bool, earlier []statestore.Edit) {
	if !w.IsTeller() {
		return true, nil
	}
	if p == nil || len(p.Payments) == 0 {
		return false, nil
	}
	for _, t := range w.Core.Pipeline() {
		earlier = append(earlier, folder.PutPending(PendingOf(t))...)
	}
	return true, earlier
}

// flushSoon follows each commit. A teller's folder is written beside its work, and has no events.
func (w *Writer) flushSoon(number uint64) {
	if !w.IsTeller() {
		return
	}
	w.Book.KeepsNoEvents.Store(true)
	w.Book.Trimmed.Store(number)
	if due := &w.duties.teller.flushDue; due.CompareAndSwap(false, true) {
		time.AfterFunc(flushAfter, func() {
			w.Book.Writing.Lock()
			defer w.Book.Writing.Unlock()
			due.Store(false)
			if w.Err() == nil {
				_ = w.Book.WriteLocked(nil) // a store that fails stops the writer
			}
		})
	}
}
