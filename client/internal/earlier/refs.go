package earlier

import (
	"context"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/history"
	"noterelay.example/noterelay/client/internal/layout"
	"noterelay.example/noterelay/client/internal/upgrade"
	"noterelay.example/noterelay/internal/clientcore/writer"
	"noterelay.example/noterelay/internal/format/codec"
)

// PlainlyLacksRef reports a payment of the first release, which is saved with no number, or one that a release before tellers left uncommitted.
func (w *migrator) PlainlyLacksRef(r writer.Result) bool {
	return r.Outcome == writer.Saved && r.Number == 0 || w.conversion.leftWithoutRefs[r.NoteID]
}

// PaidWithRefs reports a transition whose payments are known to have carried Refs.
func (w *migrator) PaidWithRefs(ctx context.Context, number uint64) bool {
	known := &w.conversion.refsFrom
	if from := known.Load(); w.IsOpaque() || from > 0 && from <= number || w.chainRecord(upgrade.VersionKey) != nil && !w.hadToSweep() {
		return true
	}
	var e api.Event
	if _, err := layout.Get(w.Book.Store, layout.Numbered(layout.EventPrefix, number), func(c *codec.Coder) { api.CodeEvent(&e, c) }); err == nil && len(e.Paid) > 0 {
		return api.HasSlips(&e)
	}
	past, err := history.ChangeAt(ctx, w.Client, w.Key, number)
	if err != nil || len(past.Movements) == 0 {
		return false
	}
	known.Store(number)
	return true
}
