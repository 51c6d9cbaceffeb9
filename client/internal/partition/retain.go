package partition

import (
	"context"

	"noterelay.example/noterelay/client/internal/folder"
	"noterelay.example/noterelay/internal/pause"
)

// LimitEvents deletes the oldest events whenever the stored ones pass maxBytes, until ctx ends or the writer
// stops. It deletes none past the bookmark, so those that are not handled may pass the limit.
// A desk keeps a few bytes of each idempotency key, by which it finds the rest in its chain.
func (w *Writer) LimitEvents(ctx context.Context, maxBytes uint64) error {
	sizes := &folder.EventSizes{Book: w.Book, Limit: maxBytes, Last: w.Trimmed()}
	for {
		err := sizes.Count(ctx)
		if err == nil {
			err = sizes.Trim(w.Client.Net)
		}
		switch {
		case w.Err() != nil: // which has closed the store
			return w.Err()
		case err != nil:
			return err
		case !pause.For(ctx, folder.LimitEvery):
			return context.Cause(ctx)
		}
	}
}
