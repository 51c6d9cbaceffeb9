package partition

import (
	"context"
	"fmt"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/history"
	"noterelay.example/noterelay/client/internal/layout"
	"noterelay.example/noterelay/client/internal/link"
	"noterelay.example/noterelay/client/internal/statestore"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/money"
)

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
	m, _, err := w.shelf().Latest(ctx)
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
