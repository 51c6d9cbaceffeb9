package client

import (
	"errors"
	"slices"

	"noterelay.example/noterelay/internal/clientcore/writer"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/wire"
)

// A pending is the content of a transition that is not known to be committed.
type pending struct {
	*Event
	signed   *format.Transition
	payments []*writer.Payment
	weight   int   // of its notes
	sizes    []int // that each takes at an operator; only until it is signed
	ahead    ahead // likewise

	repeated     []ledger.Edit // if it is a snapshot; only until it is signed
	lowDisks     bool          // it was kept small
	unlists      bool          // it must be a checkpoint
	final        bool          // its change is the farewell, and so is kept small too
	statesPolicy bool
	moves        bool // it does a duty, such as sweeping
	statesKeep   bool
	leaving      *format.Leaving // that its change states
}

func pendingOf(t *writer.Transition) *pending { return t.Content.(*pending) }

// recoverPipeline returns the transitions that the last process left, for the state machine.
func (w *Writer) recoverPipeline(left []*pending) (pipeline []*writer.Transition, err error) {
	for _, p := range left {
		if err := errors.Join(w.recoverPayments(p), w.recoverEdits(p)); err != nil {
			return nil, err
		}
		pipeline = append(pipeline, &writer.Transition{Content: p, Signed: p.signed, Hash: p.Hash, Payments: p.payments})
	}
	return pipeline, nil
}

// tip returns the newest transition, committed or not.
func (w *Writer) tip() *Event {
	if pipeline := w.core.Pipeline(); len(pipeline) > 0 {
		return pendingOf(pipeline[len(pipeline)-1]).Event
	}
	head, _ := w.book.head()
	return head
}

// anyPending reports whether a transition that is stored, or being stored, passes the test.
func (w *Writer) anyPending(test func(*pending) bool) bool {
	passes := func(t *writer.Transition) bool { return t != nil && test(pendingOf(t)) }
	storing, _ := w.core.Storing()
	return passes(storing) || slices.ContainsFunc(w.core.Pipeline(), passes)
}

// Head implements writer.Host.
func (w host) Head() Leaf {
	head, _ := w.book.head()
	return Leaf{Number: head.Number, Hash: head.Hash}
}

// Committed implements writer.Host.
func (w host) Committed(t *writer.Transition) {
	w.intake.committed(t.Signed.Number, t.Signed.Consumed)
	w.book.unarchived.Add(weightOf(t.Signed.Change))
	w.noteKeepStated(pendingOf(t))
	w.announce(pendingOf(t).Event)
	w.settleErrands(pendingOf(t).Event, true)
	if slices.ContainsFunc(pendingOf(t).Received, func(note Incoming) bool { return note.Debts }) {
		w.retryPostponed() // they may have waited for that estate
	}
	w.archiveIfDue()
}

func (w *Writer) announce(e *Event) {
	w.keeper.Committed(e.Number, e.Rebuilt, e.keptLoad)
	if w.options.OnCommit != nil {
		w.options.OnCommit(e)
	}
	w.flushSoon(e.Number)
	w.book.advance(e)
}

// Dropped implements writer.Host. The notes of these transitions are fetched again.
func (w host) Dropped(dropped []*writer.Transition) {
	if first := dropped[0]; first.Rejected != nil {
		if first.Rejected.Reason == wire.Spent {
			w.intake.committed(first.Signed.Number, first.Rejected.Notes)
		}
		w.avoid(w.core.Now, pendingOf(first), first.Rejected)
	}
	notes := false
	for _, t := range dropped {
		w.unstored = append(w.unstored, deletePending(pendingOf(t))...)
		w.settleErrands(pendingOf(t).Event, false)
		notes = notes || len(t.Signed.Consumed) > 0
	}
	w.reviewDuties()
	if notes {
		w.restartIntake()
	}
}
