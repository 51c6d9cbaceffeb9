package partition

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"noterelay.example/noterelay/client/internal/tracing"
	"noterelay.example/noterelay/internal/clientcore/writer"
	"noterelay.example/noterelay/internal/pause"
)

// An id's stored outcome is given again only once the operators have shown that the folder is not astray. Otherwise the id is in doubt.

// A repeat is a request that the folder alone has answered.
type repeat struct {
	id     string
	stored writer.Result
	asked  time.Time
	tell   func(writer.Result)
}

// repeats is the loop's state of those. One read at a time serves all that came before it began.
type repeats struct {
	waiting []repeat
	pace    *rate.Limiter

	searches  *tracing.SearchQueue // for the notes of those that were saved, outside the loop
	searching *atomic.Int64
}

// The reads get one part in so many of the token's rate, or a loop of lookups would leave none for payments.
const repeatShare = 8

func newReadPace(tokenRate uint32) *rate.Limiter {
	return rate.NewLimiter(max(rate.Limit(tokenRate)/repeatShare, 1), 1)
}

func newRepeats(tokenRate uint32) repeats {
	return repeats{pace: newReadPace(tokenRate), searches: tracing.NewSearchQueue(tokenRate), searching: new(atomic.Int64)}
}

// A privateRefusal is the cause of a refusal that no transition holds, so no loss can undo it.
type privateRefusal struct{ error }

// tellAgain passes on a stored outcome, once the chain has been asked. It calls tell in the loop, unless the id is in doubt.
func (w *Writer) tellAgain(id string, stored writer.Result, tell func(writer.Result)) {
	if _, private := errors.AsType[privateRefusal](stored.Cause); private || stored.Outcome == writer.InDoubt {
		tell(stored)
		return
	}
	w.repeats.waiting = append(w.repeats.waiting, repeat{id, stored, w.Core.Now, tell})
	if len(w.repeats.waiting) == 1 {
		w.checkRepeats()
	}
}

func (w *Writer) checkRepeats() {
	turn := w.repeats.pace.Reserve().Delay()
	count, deadline := len(w.repeats.waiting), w.repeats.waiting[0].asked.Add(turn+w.Client.Pool.Timeout)
	go func() {
		began := time.Now()
		if err := w.recheckFolder(w.Life); err != nil {
			host{w}.Later(func() { w.endRepeats(count, err) })
			return
		}
		ctx, cancel := context.WithDeadline(w.Client.Pool.Life(), deadline.Add(time.Since(began))) // a writer that has stopped answers repeats too
		defer cancel()
		pause.For(ctx, turn)
		err := w.checkNotAstray(ctx, 0)
		host{w}.Later(func() { w.endRepeats(count, err) })
	}()
}

// endRepeats answers the first so many, whose read has ended with this error.
func (w *Writer) endRepeats(count int, err error) {
	r := &w.repeats
	if err != nil && errors.Is(w.Err(), writer.ErrAstray) { // which says more
		err = w.Err()
	}
	if err == nil && w.recheck.End > 0 {
		w.reviseRepeats(r.waiting[:count])
	}
	r.end(count, err)
	if len(r.waiting) > 0 {
		w.checkRepeats()
	}
}

var errLostID = errors.New("the operators have lost the transition that this state folder had for the id; repeat it")

// reviseRepeats doubts the outcomes that were recalled before the folder was compared with the chain, and did not outlast that.
func (w *Writer) reviseRepeats(repeats []repeat) {
	for i, r := range repeats {
		if now, known := w.recall(r.id, nil); !known || r.stored.Outcome == writer.Saved && now.NoteID != r.stored.NoteID {
			repeats[i].stored = writer.Result{Outcome: writer.InDoubt, Cause: errLostID}
		}
	}
}

// end gives the first so many their stored outcomes, unless there is a cause for doubt.
func (r *repeats) end(count int, doubt error) {
	for _, waiting := range r.take(count) {
		if doubt != nil {
			waiting.stored = writer.Result{Outcome: writer.InDoubt, Cause: doubt}
		}
		waiting.tell(waiting.stored)
	}
}

func (r *repeats) take(count int) (first []repeat) {
	first, r.waiting = r.waiting[:count], append([]repeat(nil), r.waiting[count:]...)
	return first
}
