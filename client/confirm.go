package client

import (
	"context"
	"slices"

	"noterelay.example/noterelay/internal/clientcore/writer"
)

// Confirm returns nil if no newer writer had claimed the chain when it was called, and otherwise ErrFenced. Call it after Claim.
func (w *Writer) Confirm(ctx context.Context) error {
	var confirmed func() bool
	return w.await(ctx, func() bool {
		if confirmed == nil {
			confirmed = w.core.Confirm()
		}
		return confirmed()
	})
}

// HasClaimed reports whether the writer is known to have fenced all earlier ones. It may be called after Close.
func (w *Writer) HasClaimed() (granted bool) {
	if !w.inLoop(func() { granted = w.core.Granted() }) {
		<-w.exited
		return w.core.Granted()
	}
	return granted
}

// CheckCurrent returns nil if the chain still leads to the writer's State, and no other writer has added to it. Unlike Confirm, that holds up no payment.
func (w *Writer) CheckCurrent(ctx context.Context) error {
	if err := w.Err(); err != nil {
		return err
	}
	if !w.HasClaimed() {
		_, err := w.readRegister(ctx)
		return err
	}
	before, _ := w.book.head()
	head, err := w.client.Head(ctx, w.key, w.key.Address())
	if err != nil {
		return err
	}
	hash, known := head.Hash(w.client.net), false
	if head.Number < before.Number || head.Number > 0 && head.Number == before.Number && hash != before.Hash {
		return ErrAstray
	}
	w.inLoop(func() {
		stored, _ := w.book.head()
		known = head.Number <= stored.Number || slices.ContainsFunc(w.core.Pipeline(), func(t *writer.Transition) bool { return t.Hash == hash })
	})
	if known {
		return nil
	}
	return w.Confirm(ctx)
}
