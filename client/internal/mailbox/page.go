package mailbox

import (
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
)

// SizeOf returns the bytes of a page's notes.
func SizeOf(page *wire.Page) (bytes int) {
	for i := range page.Runs {
		bytes += page.Runs[i].Size()
	}
	return bytes
}

// Unseen adds a page's notes to seen, and calls visit for those that were not in it.
func Unseen(page *wire.Page, seen map[format.NoteID]struct{}, visit func(run int, note *format.Note)) {
	for i := range page.Runs {
		for j := range page.Runs[i].Notes {
			note, before := &page.Runs[i].Notes[j], len(seen)
			seen[note.ID] = struct{}{}
			if len(seen) > before {
				visit(i, note)
			}
		}
	}
}
