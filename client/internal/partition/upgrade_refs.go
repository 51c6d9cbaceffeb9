package partition

import (
	"context"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/history"
	"noterelay.example/noterelay/client/internal/layout"
	"noterelay.example/noterelay/client/internal/upgrade"
	"noterelay.example/noterelay/internal/clientcore/writer"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/slip"
)

// withTrueRef takes the Ref out of a repeat's result, unless its payment is known to have carried that. Those from before tellers had none.
func (w *Writer) withTrueRef(ctx context.Context, r api.Result) api.Result {
	if r.Outcome == api.Saved && (r.Number == 0 || !w.paidWithRefs(ctx, r.Number)) { // only a first release's id has no number
		r.Ref = slip.Ref{}
	}
	return r
}

func (c *conversion) leaveWithoutRef(note format.NoteID) {
	if c.leftWithoutRefs == nil {
		c.leftWithoutRefs = map[format.NoteID]bool{}
	}
	c.leftWithoutRefs[note] = true
}

// plainlyLacksRef reports a payment of the first release, which is saved with no number, or one that a release before tellers left uncommitted.
func (w *Writer) plainlyLacksRef(r writer.Result) bool {
	return r.Outcome == writer.Saved && r.Number == 0 || w.duties.conversion.leftWithoutRefs[r.NoteID]
}

func (w *Writer) paidWithRefs(ctx context.Context, number uint64) bool {
	known := &w.duties.conversion.refsFrom
	if from := known.Load(); w.options.Opaque || from > 0 && from <= number || w.chainRecord(upgrade.VersionKey) != nil && !w.hadToSweep() {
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
