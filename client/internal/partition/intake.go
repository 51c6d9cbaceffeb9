package partition

import (
	"context"
	"slices"
	"time"

	"noterelay.example/noterelay/client/internal/booking"
	"noterelay.example/noterelay/internal/format"
)

// restartIntake forgets the notes that are in no transition, and has them fetched again.
func (w *Writer) restartIntake() {
	in := &w.intake
	head, _ := w.Book.Head()
	in.Mu.Lock()
	defer in.Mu.Unlock()
	if in.Cancel != nil {
		in.Cancel()
	} else {
		in.Room = make(chan struct{}, 1)
	}
	in.Pass, in.Cancel = context.WithCancel(w.Life)
	in.Queue, in.Count, in.Weight, in.Floor = nil, 0, 0, head.Number
	if in.Retry != nil {
		in.Retry.Stop()
	}
	in.Seen, in.Postponed, in.ReadThrough, in.ReadAll, in.Retry = map[format.NoteID]struct{}{}, false, false, false, nil
	in.Aside, in.Unanswered = 0, nil
	in.Spent = slices.DeleteFunc(in.Spent, func(s booking.SpentIDs) bool { return s.Number <= in.Floor })
	keep := func(ids []format.NoteID) {
		for _, id := range ids {
			in.Seen[id] = struct{}{}
		}
	}
	for _, s := range in.Spent {
		keep(s.Ids)
	}
	for _, t := range w.Core.Pipeline() {
		keep(t.Signed.Consumed)
	}
}

// RetryPostponed has the mailbox read again, if a note could not be judged.
func (w *Writer) RetryPostponed() {
	w.intake.Mu.Lock()
	postponed := w.intake.Postponed
	w.intake.Mu.Unlock()
	if postponed {
		w.restartIntake()
	}
}

// retryPostponedLater plans that retry, once the pass has been to the mailbox's end. Any sooner, and postponed
// notes that take long to read would keep it from ever reaching those behind them.
func (w *Writer) retryPostponedLater() {
	in := &w.intake
	in.Mu.Lock()
	defer in.Mu.Unlock()
	if in.Postponed && in.ReadThrough && in.Retry == nil {
		in.Retry = time.AfterFunc(postponeFor, func() { w.Post(w.RetryPostponed) })
	}
}
