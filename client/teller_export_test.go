package client

import (
	"context"

	"noterelay.example/noterelay/client/internal/layout"
	"noterelay.example/noterelay/internal/money"
)

// Forget is what a teller's writer does once it learns of an archive.
func (w *Writer) Forget(ctx context.Context) error {
	if err := w.book.write(); err != nil {
		return err
	}
	return w.forgetArchived(ctx)
}

// Verdicts counts those that the writer's store holds.
func (w *Writer) Verdicts() (count int, err error) {
	if err := w.book.write(); err != nil {
		return 0, err
	}
	for key, value := layout.RecordPrefix+money.VerdictTable, []byte{}; value != nil && err == nil; count++ {
		key, value, err = w.book.store.Next(key+"\x00", layout.RecordPrefix+money.ViewTable)
	}
	return count - 1, err
}

// HoldSearches keeps every search of the archive waiting, until release.
func (w *Writer) HoldSearches() (release func()) {
	w.book.forgetting.turning.Lock()
	return w.book.forgetting.turning.Unlock
}
