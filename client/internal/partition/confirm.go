package partition

import (
	"context"
	"slices"
	"time"

	"noterelay.example/noterelay/internal/clientcore/writer"
)

// Confirm returns nil if no newer writer had claimed the chain when it was called, and otherwise ErrFenced. Call it after Claim.
func (w *Writer) Confirm(ctx context.Context) error {
	var confirmed func() bool
	return w.await(ctx, func() bool {
		if confirmed == nil {
			confirmed = w.Core.Confirm()
		}
		return confirmed()
	})
}

// HasClaimed reports whether the writer is known to have fenced all earlier ones. It may be called after Close.
func (w *Writer) HasClaimed() (granted bool) {
	if !w.InLoop(func() { granted = w.Core.Granted() }) {
		<-w.exited
		return w.Core.Granted()
	}
	return granted
}

// CheckCurrent returns nil if the chain still leads to the writer's State, and no other writer has added to it. Unlike Confirm, that holds up no payment.
// After a claim, calls share their reads, and may wait up to a second for their turn.
func (w *Writer) CheckCurrent(ctx context.Context) error { return w.CheckCurrentWithin(ctx, 0) }

// CheckCurrentWithin is CheckCurrent that gives the operators so long, not counting the wait for a turn. 0 sets no limit of its own.
func (w *Writer) CheckCurrentWithin(ctx context.Context, limit time.Duration) error {
	if err := w.Err(); err != nil {
		return err
	}
	if !w.HasClaimed() {
		ctx, cancel := within(ctx, time.Now(), limit)
		defer cancel()
		_, err := w.readRegister(ctx)
		return err
	}
	before, _ := w.Book.Head()
	read := w.heads.join(w.Life)
	defer w.heads.leave(read)
	ctx, cancel := within(ctx, read.begins, limit)
	defer cancel()
	head, err := read.wait(ctx)
	if err != nil {
		return err
	}
	hash, known := head.Hash(w.Client.Net), false
	if head.Number < before.Number || head.Number > 0 && head.Number == before.Number && hash != before.Hash {
		return writer.ErrAstray
	}
	w.InLoop(func() {
		stored, _ := w.Book.Head()
		known = head.Number <= stored.Number || slices.ContainsFunc(w.Core.Pipeline(), func(t *writer.Transition) bool { return t.Hash == hash })
	})
	if known {
		return nil
	}
	return w.Confirm(ctx)
}

func within(ctx context.Context, from time.Time, limit time.Duration) (context.Context, context.CancelFunc) {
	if limit == 0 {
		return ctx, func() {}
	}
	return context.WithDeadline(ctx, from.Add(limit))
}
