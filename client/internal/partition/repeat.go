package partition

import (
	"errors"
	"slices"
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
	tell   func(writer.Result)
	read   uint64 // the number of the first that begins after it
}

// repeats has the repeated requests that wait for a read of the chain.
// A read serves all that came before it began, and has the client's whole timeout.
// So one that is slow does not hold up the next, whose askers have longer to wait for a majority.
type repeats struct {
	waiting []repeat // oldest first
	reads   uint64   // how many have begun
	holding bool     // the last of them is open, and not yet slow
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

func (r privateRefusal) Unwrap() error { return r.error }

// tellAgain passes on a stored outcome, once the chain has been asked. It calls tell in the loop, unless the id is in doubt.
func (w *Writer) tellAgain(id string, stored writer.Result, tell func(writer.Result)) {
	if _, private := errors.AsType[privateRefusal](stored.Cause); private || stored.Outcome == writer.InDoubt {
		tell(stored)
		return
	}
	w.repeats.waiting = append(w.repeats.waiting, repeat{id, stored, tell, w.repeats.reads + 1})
	w.checkRepeats()
}

// checkRepeats begins a read for the repeats that have none, unless they should wait for the last.
func (w *Writer) checkRepeats() {
	r := &w.repeats
	if r.holding || len(r.waiting) == 0 || r.waiting[len(r.waiting)-1].read <= r.reads {
		return
	}
	r.reads, r.holding = r.reads+1, true
	read, turn := r.reads, r.pace.Reserve().Delay()
	release := func() {
		r.holding = r.holding && r.reads != read
		w.checkRepeats()
	}
	go func() {
		ctx := w.Client.Pool.Life() // a writer that has stopped answers repeats too
		pause.For(ctx, turn)
		slow := time.AfterFunc(askAgainAfter, func() { host{w}.Later(release) })
		defer slow.Stop()
		err := w.CheckNotAstray(ctx, 0)
		if err == nil {
			err = w.Migrations.CheckFolder(w.Life)
		}
		host{w}.Later(func() {
			w.endRepeats(read, err)
			release()
		})
	}()
}

// endRepeats answers those whose read has ended with this error. One that succeeds answers the earlier ones too.
func (w *Writer) endRepeats(read uint64, err error) {
	var served []repeat
	w.repeats.waiting = slices.DeleteFunc(w.repeats.waiting, func(r repeat) bool {
		ends := r.read == read || r.read < read && err == nil
		if ends {
			served = append(served, r)
		}
		return ends
	})
	if err != nil && errors.Is(w.Err(), writer.ErrAstray) { // which says more
		err = w.Err()
	}
	if err == nil && w.wasUnchecked {
		w.reviseRepeats(served)
	}
	tellRepeats(served, err)
}

var errLostID = errors.New("the operators have lost the transition that this state folder had for the id; repeat it")

// reviseRepeats doubts the outcomes that were recalled before the folder was compared with the chain, and did not outlast that.
func (w *Writer) reviseRepeats(repeats []repeat) {
	for i, r := range repeats {
		if now, known := w.StoredResult(r.id, nil); !known || r.stored.Outcome == writer.Saved && now.NoteID != r.stored.NoteID {
			repeats[i].stored = writer.Result{Outcome: writer.InDoubt, Cause: errLostID}
		}
	}
}

// tellRepeats gives repeats their stored outcomes, unless there is a cause for doubt.
func tellRepeats(repeats []repeat, doubt error) {
	for _, r := range repeats {
		if doubt != nil {
			r.stored = writer.Result{Outcome: writer.InDoubt, Cause: doubt}
		}
		r.tell(r.stored)
	}
}
