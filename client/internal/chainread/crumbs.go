package chainread

import (
	"context"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/crumb"
	"noterelay.example/noterelay/client/internal/folder"
	"noterelay.example/noterelay/client/internal/layout"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/ledger"
)

// InheritedNotes returns the notes that the chain records for an id, as far as the writer has read it.
func (rd *Reader) InheritedNotes(id string) (notes []format.NoteID, err error) {
	for {
		var paid ledger.PastPayout
		key := api.BatchKey(rd.Client.Net, id, len(notes))
		found, err := layout.Get(rd.Book.Store, layout.PayoutPrefix+string(key[:]), paid.Code)
		if err != nil {
			return nil, err
		} else if !found {
			if forgotten, err := crumb.Find(rd.Book.Store, key); forgotten > 0 || err != nil {
				return nil, err
			}
			return notes, nil
		}
		notes = append(notes, paid.Note)
	}
}

// MayHaveForgotten reports whether an id has a crumb. If the store fails, the search that follows says so.
func (rd *Reader) MayHaveForgotten(id string) bool {
	if !rd.Book.Gap.Opened.Load() {
		return false
	}
	number, err := crumb.Find(rd.Book.Store, api.PayoutKey(rd.Client.Net, id))
	return number > 0 || err != nil
}

// FindPayouts returns the payouts that were inherited, skipped or forgotten. It runs outside the loop.
func (rd *Reader) FindPayouts(ctx context.Context, digests ...crumb.Digest) (folder.FoundPayouts, error) {
	if err := rd.LookUp(ctx, folder.StoreKeysOf(digests)...); err != nil {
		return nil, err
	}
	return folder.FindPayouts(ctx, rd.Client, rd.Key, rd.Book, digests)
}

// FindPayout is findPayouts for one id.
func (rd *Reader) FindPayout(ctx context.Context, id string) (*ledger.PastPayout, error) {
	digest := api.PayoutKey(rd.Client.Net, id)
	found, err := rd.FindPayouts(ctx, digest)
	return found[digest], err
}
