package client

import (
	"context"

	"noterelay.example/noterelay/client/internal/layout"
	"noterelay.example/noterelay/client/internal/partition"
	"noterelay.example/noterelay/internal/money"
)

// forget is what a teller's writer does once it learns of an archive.
func forget(ctx context.Context, w *partition.Writer) error {
	if err := w.Book.Write(); err != nil {
		return err
	}
	return w.ForgetArchived(ctx)
}

// Forget is what a teller's writer does once it learns of an archive.
func (w *Writer) Forget(ctx context.Context) error {
	return forget(ctx, w.writer)
}

// verdicts counts those that the writer's store holds.
func verdicts(w *partition.Writer) (count int, err error) {
	if err := w.Book.Write(); err != nil {
		return 0, err
	}
	for key, value := layout.RecordPrefix+money.VerdictTable, []byte{}; value != nil && err == nil; count++ {
		key, value, err = w.Book.Store.Next(key+"\x00", layout.RecordPrefix+money.ViewTable)
	}
	return count - 1, err
}

// Verdicts counts those that the writer's store holds.
func (w *Writer) Verdicts() (count int, err error) {
	return verdicts(w.writer)
}

// holdSearches keeps every search of the archive waiting, until release.
func holdSearches(w *partition.Writer) (release func()) {
	w.Book.Forgetting.Turning.Lock()
	return w.Book.Forgetting.Turning.Unlock
}

// HoldSearches keeps every search of the archive waiting, until release.
func (w *Writer) HoldSearches() (release func()) {
	return holdSearches(w.writer)
}
