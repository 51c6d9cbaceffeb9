package partition

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/folder"
	"noterelay.example/noterelay/client/internal/history"
	"noterelay.example/noterelay/client/internal/layout"
	"noterelay.example/noterelay/client/internal/link"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/client/internal/statestore"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/money"
	"noterelay.example/noterelay/internal/pause"
)

// archiveIfDue follows each commit.
func (w *Writer) archiveIfDue() {
	a, before := &w.Archiving, w.Book.Unarchived.Load()
	_, reached := w.Book.Gap.Bounds()
	mayLag := a.Due == 0 && reached > 0 && remote.WasRecovered(w.Key) // a new key begins with none
	if a.Running || !mayLag && before < max(a.Due, history.LeastTail) || !w.archives() {
		return
	}
	a.Running = true
	go func() {
		weight, due, err := w.Reader.Shelf().ArchiveDue(w.Life, before, reached)
		if remote.WasRecovered(w.Key) {
			w.Book.Gap.SetFinder(nil) // which may be a borrowed one
		}
		if err == nil {
			err = w.ForgetArchived(w.Life)
		}
		if err != nil { // a takeover only has more to read until the next try
			weight, due = before, before+history.LeastTail/4
		}
		w.Book.Unarchived.Add(weight - before) // which keeps what has committed meanwhile
		w.Post(func() { w.Archiving = history.Archiving{Due: due} })
	}()
}

// archives reports a member's writer, or a bank's.
func (w *Writer) archives() bool { return w.Account() != nil || w.options.Bank }

// forgetNowAndThen is forgetArchived for a standby, which is not told of archives.
func (w *Writer) forgetNowAndThen(ctx context.Context) error {
	f, weight := &w.Book.Forgetting, w.Book.Unarchived.Load()
	var due bool
	w.InLoop(func() {
		due = weight >= f.LookAt
		if due {
			f.LookAt = weight + history.LeastTail/8
		}
	})
	if !due {
		return nil
	}
	return w.ForgetArchived(ctx)
}

// ForgetArchived drops a teller's older generation of lasting records, or the ids that a desk has inherited,
// if an archive covers them. It runs outside the loop.
func (w *Writer) ForgetArchived(ctx context.Context) error {
	m, _, err := w.Reader.Shelf().Latest(ctx)
	if err != nil || m.Number == 0 {
		return api.OnlyIfPassing(ctx, err)
	} else if !m.OfTeller() {
		return w.Book.Crumble(ctx, m.Number)
	}
	b, f := w.Book, &w.Book.Forgetting
	f.Turning.Lock()
	defer f.Turning.Unlock()
	if m.Number <= f.Last {
		return nil
	}
	var gap statestore.Edit
	if !w.InLoop(func() {
		gap = b.Gap.Widen(f.Last, f.Closed)
		w.restartIntake() // an earlier search has not looked for what is dropped now
	}) {
		return link.ErrClosed
	}
	b.Writing.Lock()
	defer b.Writing.Unlock()
	f.Last, f.Closed = b.Register.Known(), slip.At(w.Client.Now())
	if err := f.Turn(layout.RecordPrefix+money.VerdictsFrom(b.Gap.Since()), gap, layout.Put(layout.OlderKey, f.Code)); err != nil {
		return fmt.Errorf("write the state folder: %w", err)
	}
	return nil
}

// keepFillingGap outlasts any outage.
func (w *Writer) keepFillingGap() {
	for {
		err := w.Reader.FillDesksGap(w.Life, folder.FillReaders, func(uint64) {})
		if err == nil {
			return
		}
		if !api.Passing(err) || !pause.For(w.Life, time.Second) {
			w.halt(cmp.Or(w.Err(), err))
			return
		}
	}
}
