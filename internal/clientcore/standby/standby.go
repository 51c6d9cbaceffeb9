// Package standby decides when a host takes over a chain whose writer must always be on. It has no sockets or clocks.
//
// The hosts do not talk to each other. The active one commits at least every Beat while notes wait, so a head that stands
// still beside a waiting note means trouble. Fencing makes a mistaken takeover safe, so these rules are only about time:
// to be quick when the host is at fault, and to keep still when the operators are.
package standby

import (
	"math/rand/v2"
	"time"
)

const (
	// Beat is the longest that an active host may go without a commit while notes wait, even if it can book none of them.
	Beat = 500 * time.Millisecond
	// LookEvery is how often a standby looks.
	LookEvery = 100 * time.Millisecond

	patience = 2 * Beat
	stagger  = 300 * time.Millisecond // at most, so that of two standbys one sees the other's first commit

	// After an outage the active host must find the operators again, and may be pausing between tries.
	outageGrace = 3 * time.Second
	// A commit takes several round trips, so where looks are slow a still head says little.
	slowLooks = 4

	maxDoublings = 5
	forgiveAfter = 30 * time.Second // each doubling
)

// A Look is what one round of questions to the operators found.
type Look struct {
	Began, Ended time.Time
	Failed       bool
	Head         uint64
	Waiting      bool // a note waits. It need not be asked while the head moves.
}

// A Watch is one standby's memory.
type Watch struct {
	random *rand.Rand

	head    uint64
	stalled time.Time     // since when looks have found that head, and a note; or zero
	extra   time.Duration // this stall's stagger
	slowest time.Duration // of this stall's looks
	graceTo time.Time
	blind   bool // the last look failed, or was excused
	excused bool // a slow look at this head has been taken for an outage. If more were, a slow majority would keep a dead host for ever.

	wrote *uint64 // the head as this host left it, until a look has been answered

	heardAt time.Time // when a look was last answered, in this turn
	wasAway bool      // none was for outageGrace

	doublings int
	troubleAt time.Time // of the last doubling, or stall that was too long for a healthy host
}

// New returns the watch of a host that has just started.
func New(random *rand.Rand) *Watch { return &Watch{random: random} }

// Wrote tells a new watch the last transition that this host wrote, or 0. If that is still the head, no other host is at work, so it need not wait.
func (w *Watch) Wrote(head uint64) { w.wrote = &head }

// Stalled returns for how long the head has stood still beside a waiting note.
func (w *Watch) Stalled(now time.Time) time.Duration {
	if w.stalled.IsZero() {
		return 0
	}
	return now.Sub(w.stalled)
}

// Moved reports whether a head is a later one than the last that it saw.
func (w *Watch) Moved(head uint64) bool { return head > w.head }

// Saw takes in a look, and reports whether to take over now.
func (w *Watch) Saw(look Look) bool {
	if !look.Failed {
		w.hear(look.Ended)
	}
	if wrote := w.wrote; wrote != nil && !look.Failed {
		w.wrote = nil
		if look.Head == *wrote {
			return true
		}
	}
	w.forgive(look.Ended)
	took, wasBlind := look.Ended.Sub(look.Began), w.blind
	if look.Failed || w.Moved(look.Head) || !look.Waiting && w.head > 0 {
		w.excused = false
	}
	w.blind = look.Failed || took > patience && !w.excused
	switch {
	case w.blind:
		if !look.Failed {
			w.head, w.excused = max(w.head, look.Head), true
		}
		w.stalled, w.graceTo = time.Time{}, look.Ended.Add(outageGrace)
		return false
	case w.Moved(look.Head):
		w.head, w.stalled = look.Head, time.Time{}
		if !wasBlind { // or that commit may be from before the outage
			w.graceTo = time.Time{}
		}
		return false
	case !look.Waiting && w.head > 0: // a chain that has not begun needs a host to bind it
		w.stalled = time.Time{}
		return false
	case w.stalled.IsZero():
		w.stalled, w.slowest, w.extra = look.Ended, 0, time.Duration(w.random.Int64N(int64(stagger)))
	}
	w.slowest = max(w.slowest, took)
	still := look.Began.Sub(w.stalled)
	if still > patience {
		w.troubleAt = look.Ended
	}
	return still >= max(patience<<w.doublings, slowLooks*w.slowest)+w.extra && !look.Began.Before(w.graceTo)
}

// Lost says that this host was fenced, or could not take over. Operators that take no writes look just like a dead host,
// and each host would take the chain from the other. So it waits twice as long next time.
//
// One that has been frozen or cut off was rightly replaced, and must be as quick to replace its successor.
func (w *Watch) Lost(now time.Time) {
	w.forgive(now)
	w.hear(now)
	if !w.wasAway {
		w.doublings, w.troubleAt = min(w.doublings+1, maxDoublings), now
	}
	w.stalled, w.heardAt, w.wasAway = time.Time{}, time.Time{}, false
}

func (w *Watch) hear(now time.Time) {
	if !w.heardAt.IsZero() && now.Sub(w.heardAt) >= outageGrace {
		w.wasAway = true
	}
	w.heardAt = now
}

func (w *Watch) forgive(now time.Time) {
	for ; w.doublings > 0 && now.Sub(w.troubleAt) >= forgiveAfter; w.doublings-- {
		w.troubleAt = w.troubleAt.Add(forgiveAfter)
	}
}
