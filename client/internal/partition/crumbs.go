package partition

import (
	"context"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/crumb"
	"noterelay.example/noterelay/client/internal/folder"
	"noterelay.example/noterelay/client/internal/history"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/ledger"
)

// mayHaveForgotten reports whether an id has a crumb. If the store fails, the search that follows says so.
func (w *Writer) mayHaveForgotten(id string) bool {
	if !w.Book.Gap.Opened.Load() {
		return false
	}
	number, err := crumb.Find(w.Book.Store, api.PayoutKey(w.Client.Net, id))
	return number > 0 || err != nil
}

// findPayouts returns those that were inherited, skipped or forgotten. It runs outside the loop.
func (w *Writer) findPayouts(ctx context.Context, digests ...crumb.Digest) (folder.FoundPayouts, error) {
	if err := w.lookUp(ctx, folder.StoreKeysOf(digests)...); err != nil {
		return nil, err
	}
	return folder.FindPayouts(ctx, w.Client, w.Key, w.Book, digests)
}

// findPayout is findPayouts for one id.
func (w *Writer) findPayout(ctx context.Context, id string) (*ledger.PastPayout, error) {
	digest := api.PayoutKey(w.Client.Net, id)
	found, err := w.findPayouts(ctx, digest)
	return found[digest], err
}

// withForgottenNotes adds the notes that withNotes could not. It runs outside the loop.
func (w *Writer) withForgottenNotes(ctx context.Context, id string, s Settlement) Settlement {
	if s.Outcome != api.Saved || s.NoteIDs != nil {
		return s
	} else if s.Number == 0 { // an order, which no transition of this key holds
		return Settlement{s.Result, []format.NoteID{s.NoteID}}
	}
	past, err := history.ChangeAt(ctx, w.Client, w.Key, s.Number)
	if err != nil {
		return Settlement{Result: api.DoubtError(s.NoteID, err)}
	}
	next := api.PayoutKey(w.Client.Net, id)
	for _, paid := range past.Payouts {
		if paid.Key == next {
			s.NoteIDs = append(s.NoteIDs, paid.Note)
			next = api.BatchKey(w.Client.Net, id, len(s.NoteIDs))
		}
	}
	return s
}
