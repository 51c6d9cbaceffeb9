package partition

import (
	"errors"
	"slices"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/booking"
	"noterelay.example/noterelay/client/internal/folder"
	"noterelay.example/noterelay/client/internal/history"
	"noterelay.example/noterelay/client/internal/kept"
	"noterelay.example/noterelay/internal/clientcore/writer"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
)

// PendingOf returns what the host knows of one of the state machine's transitions.
func PendingOf(t *writer.Transition) *folder.Pending { return t.Content.(*folder.Pending) }

// recoverPipeline returns the transitions that the last process left, for the state machine.
func (w *Writer) recoverPipeline(left []*folder.Pending) (pipeline []*writer.Transition, err error) {
	for _, p := range left {
		if err := errors.Join(w.recoverPayments(p), w.recoverEdits(p)); err != nil {
			return nil, err
		}
		pipeline = append(pipeline, &writer.Transition{
			Content: p, Signed: p.Signed, Hash: p.Hash, Payments: p.Payments, Outdated: w.Migrations.MustNotCommit(p.Event),
		})
	}
	return pipeline, nil
}

// Tip returns the newest transition, committed or not.
func (w *Writer) Tip() *api.Event {
	if pipeline := w.Core.Pipeline(); len(pipeline) > 0 {
		return PendingOf(pipeline[len(pipeline)-1]).Event
	}
	head, _ := w.Book.Head()
	return head
}

// anyPending reports whether a transition that is stored, or being stored, passes the test.
func (w *Writer) anyPending(test func(*folder.Pending) bool) bool {
	passes := func(t *writer.Transition) bool { return t != nil && test(PendingOf(t)) }
	storing, _ := w.Core.Storing()
	return passes(storing) || slices.ContainsFunc(w.Core.Pipeline(), passes)
}

// Head implements writer.Host.
func (w host) Head() format.Leaf {
	head, _ := w.Book.Head()
	return format.Leaf{Number: head.Number, Hash: head.Hash}
}

// Committed implements writer.Host.
func (w host) Committed(t *writer.Transition) {
	w.intake.Committed(t.Signed.Number, t.Signed.Consumed)
	w.Book.Unarchived.Add(history.WeightOf(t.Signed.Change))
	w.noteKeepStated(PendingOf(t))
	w.announce(PendingOf(t).Event, PendingOf(t).Event)
	w.settleErrands(PendingOf(t).Event, true)
	if slices.ContainsFunc(PendingOf(t).Received, func(note api.Incoming) bool { return note.Debts }) {
		w.RetryPostponed() // they may have waited for that estate
	}
	w.archiveIfDue()
}

// announce takes a committed event, and what OnCommit is to see of it, which may be nil.
func (w *Writer) announce(e, told *api.Event) {
	w.keeper.Committed(e.Number, e.Rebuilt, func() kept.Load { return booking.KeptLoad(e) })
	if w.options.OnCommit != nil && told != nil {
		w.options.OnCommit(told)
	}
	w.flushSoon(e.Number)
	w.Book.Advance(e)
}

// Dropped implements writer.Host. The notes of these transitions are fetched again.
func (w host) Dropped(dropped []*writer.Transition) {
	if first := dropped[0]; first.Rejected != nil {
		if first.Rejected.Reason == wire.Spent {
			w.intake.Committed(first.Signed.Number, first.Rejected.Notes)
		}
		w.avoid(w.Core.Now, PendingOf(first), first.Rejected)
	}
	notes := false
	for _, t := range dropped {
		w.Unstored = append(w.Unstored, folder.DeletePending(PendingOf(t))...)
		w.settleErrands(PendingOf(t).Event, false)
		notes = notes || len(t.Signed.Consumed) > 0
	}
	w.reviewDuties()
	if notes {
		w.restartIntake()
	}
}
