package partition

import (
	"noterelay.example/noterelay/client/internal/layout"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/client/internal/statestore"
)

// folderHasMessages reports whether the outbox beside this writer has sent a note under an id of the user's.
// An earlier release did that with no word to the desk. An outbox that cannot be read must not stop payments, and shows none.
func (w *Writer) folderHasMessages() bool {
	if w.options.State == "" {
		return false
	}
	store, err := statestore.OpenSnapshot(w.Life, w.Client.StorePath(w.options.State, w.Key, "outbox"))
	if err != nil {
		return false
	}
	defer func() { _ = store.Close() }() // it only reads
	for from := layout.LetterPrefix; ; {
		key, value, err := store.Next(from, layout.LetterEnd)
		if err != nil || value == nil {
			return false
		}
		if id := key[len(layout.LetterPrefix):]; !remote.IsSendID(id) {
			if unsent, err := store.Get(layout.UnrecordedPrefix + id); err == nil && unsent == nil {
				return true
			}
		}
		from = key + "\x00"
	}
}
