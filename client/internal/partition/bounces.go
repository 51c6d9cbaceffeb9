package partition

import (
	"context"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/crumb"
	"noterelay.example/noterelay/client/internal/layout"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/seal"
	"noterelay.example/noterelay/internal/format/slip"
)

// openBounce completes a bounced slip, so that the loop need not open it. It runs outside the loop.
func (w *Writer) openBounce(note *api.Incoming) {
	bounce, key := api.BookingOf(note).Opened.Bounce, seal.DeskOutputKey(w.Client.Net, w.Key)
	if payer := bounce.Paid.Partition; payer != w.Key.Address() {
		copy(key[:], w.ReadRecord(ledger.OutputKeyKey(payer)))
	}
	open := bounce.Open
	if s := open(key); s != nil {
		api.DescribeBounced(note, s)
		bounce.Open = func(with seal.OutputKey) slip.Slip {
			if with == key {
				return s
			}
			return open(with)
		}
	}
}

// ReadRecord reads a record from outside the loop.
func (w *Writer) ReadRecord(key string) (value []byte) {
	w.InLoop(func() {
		var err error
		value, err = w.Recorded(key)
		if err != nil {
			w.Core.Stop(err) // so that the note is not consumed unread
		}
	})
	return value
}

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
			w.Refs().Decrypt(digest[:], notes[i].Ref[:])
			unplaced, digests = append(unplaced, notes[i].Returns), append(digests, digest)
		}
	}
	found, err := w.Reader.FindPayouts(ctx, digests...)
	for i, origin := range unplaced {
		if paid := found[digests[i]]; paid != nil && !paid.Refuses() {
			origin.Number, origin.Note = paid.Number, paid.Note
		}
	}
	return err
}
