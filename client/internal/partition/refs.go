package partition

import (
	"context"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/crumb"
	"noterelay.example/noterelay/client/internal/layout"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/internal/format/seal"
)

func (w *Writer) needsPlace(note *api.Incoming) bool {
	return note.Kind == api.KindReturn && !note.Stamp.IsBounce() && note.Returns.Partition == w.Key.Address() && note.For == nil && note.Returns.Number == 0
}

// placeReturn has a return name the note that was paid, if the store has that as its own.
func (w *Writer) placeReturn(note *api.Incoming) (err error) {
	if w.needsPlace(note) {
		_, err = layout.Get(w.Book.Store, layout.RefPrefix+string(note.Ref[:]), remote.CodePlace(note.Returns))
	}
	return err
}

// placeReturns does the same for every payment that had an id. It runs outside the loop.
func (w *Writer) placeReturns(ctx context.Context, notes []api.Incoming) error {
	var unplaced []*seal.Origin
	var digests []crumb.Digest
	for i := range notes {
		if err := w.placeReturn(&notes[i]); err != nil {
			return err
		} else if w.needsPlace(&notes[i]) {
			var digest crumb.Digest
			w.refs().Decrypt(digest[:], notes[i].Ref[:])
			unplaced, digests = append(unplaced, notes[i].Returns), append(digests, digest)
		}
	}
	found, err := w.findPayouts(ctx, digests...)
	for i, origin := range unplaced {
		if paid := found[digests[i]]; paid != nil && !paid.Refuses() {
			origin.Number, origin.Note = paid.Number, paid.Note
		}
	}
	return err
}
