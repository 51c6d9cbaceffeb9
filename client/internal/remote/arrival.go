package remote

import (
	"context"
	"math"
	"time"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/link"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/pause"
)

// The pauses between the looks of AwaitArrival.
const (
	firstLookAfter = 2 * time.Millisecond
	lookForEachAt  = 32 * time.Millisecond
	longestLookGap = 256 * time.Millisecond
)

// AwaitArrival returns once some outputs of a committed transition are saved in their mailboxes, or ctx ends.
// Nearly always all its outputs are within a moment, which one call shows.
// Only otherwise does it ask which notes matter.
func (c *Conn) AwaitArrival(ctx context.Context, from api.Payer, which func() ([]format.NoteID, error)) error {
	notes := []format.NoteID{wire.AnyOutput}
	for gap := firstLookAfter; len(notes) > 0; gap = min(2*gap, longestLookGap) {
		if !pause.For(ctx, gap) {
			return context.Cause(ctx)
		}
		var err error
		if gap == lookForEachAt {
			notes, err = which()
		}
		if err == nil {
			notes, err = c.onTheirWay(ctx, from, notes)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// onTheirWay leaves out the first notes, as far as they have arrived.
func (c *Conn) onTheirWay(ctx context.Context, from api.Payer, notes []format.NoteID) ([]format.NoteID, error) {
	for i, note := range notes {
		search := &wire.Search{Address: from.Chain, Note: note, Number: from.Number}
		if found, _, err := link.Do[*wire.Found](ctx, c.Pool, link.Call{Body: search}, nil); err != nil || found.Held {
			return notes[i:], err
		}
	}
	return nil, nil
}

// AwaitOutputs returns once a key's mailbox has all that a chain has paid it so far, or ctx ends.
func (c *Conn) AwaitOutputs(ctx context.Context, key format.Key, from format.Address) error {
	for through, gap := uint64(math.MaxUint64), 2*firstLookAfter; ; gap = min(4*gap, longestLookGap) {
		call := link.Call{Body: &wire.AskStanding{Mailbox: from, Through: through}, Key: &key}
		standing, _, err := link.Do[*wire.Standing](ctx, c.Pool, call, nil)
		if err != nil || standing.Undelivered == 0 {
			return err
		}
		through = standing.Undelivered
		if !pause.For(ctx, gap) {
			return context.Cause(ctx)
		}
	}
}
