package earlier

import (
	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/folder"
	"noterelay.example/noterelay/client/internal/partition"
	"noterelay.example/noterelay/internal/format"
)

// A migrator runs the migrations of one writer. The package's comment lists them.
type migrator struct {
	*partition.Writer
	state         string   // the writer's own folder
	earlierStates []string // WriterOptions.EarlierStates

	recheck    recheck
	conversion conversion
}

// Migrate returns the migrations of a writer that is being opened.
func Migrate(w *partition.Writer, options partition.WriterOptions) partition.Migrations {
	return &migrator{Writer: w, state: options.State, earlierStates: options.EarlierStates}
}

// OpenFolder plans the folder's recheck, and notes which of the uncommitted payments have no Ref.
func (w *migrator) OpenFolder(left []*folder.Pending) (unchecked bool, err error) {
	for _, p := range left {
		for _, batch := range folder.Batches(p.Event) {
			if batch[0].Kind == api.KindPlain && !w.IsOpaque() {
				w.conversion.leaveWithoutRef(batch[0].NoteID)
			}
		}
	}
	err = w.planRecheck()
	return w.recheck.due, err
}

func (c *conversion) leaveWithoutRef(note format.NoteID) {
	if c.leftWithoutRefs == nil {
		c.leftWithoutRefs = map[format.NoteID]bool{}
	}
	c.leftWithoutRefs[note] = true
}
