package figures

import (
	"context"
	"sync/atomic"
	"time"

	"noterelay.example/noterelay/internal/bench/history"
	"noterelay.example/noterelay/internal/pause"
)

// hindsight is how long after its last note's limit a window is judged. The figures of a run that
// stops there can then tell a near miss from a collapse.
const hindsight = time.Second

// A Watch finds, while the clock runs, the first window whose ack p99 is over a limit. It is safe for concurrent use.
type Watch struct {
	clock history.Span
	limit time.Duration
	// By the grain in which they were due:
	offered, inTime []atomic.Int32
}

// NewWatch returns a watch that has seen no note.
func NewWatch(clock history.Span, limit time.Duration) *Watch {
	grains := grainsIn(clock)
	return &Watch{clock, limit, make([]atomic.Int32, grains), make([]atomic.Int32, grains)}
}

// Offer counts notes, which are late unless Ended learns otherwise. A negative count takes some back.
func (w *Watch) Offer(due history.Time, notes int) {
	w.offered[grainOf(w.clock, due)].Add(int32(notes))
}

// Ended takes the outcome of a note that was offered.
func (w *Watch) Ended(t *Timing) {
	if t.Outcome == history.Saved && t.End.Sub(t.Due) <= w.limit {
		w.inTime[grainOf(w.clock, t.Due)].Add(1)
	}
}

// AwaitMiss returns the first window that is over the limit. It reports false if ctx ends first, or there is none.
func (w *Watch) AwaitMiss(ctx context.Context) (history.Span, bool) {
	for first := 0; first+windowGrains <= len(w.offered); first++ {
		from := w.clock.From.Add(time.Duration(first) * grain)
		to := from.Add(window)
		if !pause.For(ctx, to.Add(w.limit+hindsight).Sub(history.Now())) {
			break
		}
		var offered, inTime int
		for i := first; i < first+windowGrains; i++ {
			offered += int(w.offered[i].Load())
			inTime += int(w.inTime[i].Load())
		}
		if inTime < rank(0.99, offered) {
			return history.Span{From: from, To: to}, true
		}
	}
	return history.Span{}, false
}
