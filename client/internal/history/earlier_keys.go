package history

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/movement"
	"noterelay.example/noterelay/internal/format/wire"
)

// An EarlierMovement is a change to a recovered wallet's account, of which an earlier key was told.
type EarlierMovement struct {
	movement.Movement
	Generation int    // of that key, from 0
	Number     uint64 // of the transition of its chain that consumed the advice, or of the next one
}

// UnderEarlierKeys returns those changes, each once and in order.
// A thief may have spoiled the earlier keys' chains, so it passes over what it cannot read.
func UnderEarlierKeys(ctx context.Context, c *remote.Conn, key format.Key) (all []EarlierMovement, _ error) {
	told := map[accountEntry]bool{}
	for generation, earlier := range key.Earlier() {
		movements, err := advisedTo(ctx, c, earlier)
		if err != nil {
			return nil, err
		}
		slices.SortStableFunc(movements, func(a, b EarlierMovement) int { return cmp.Compare(a.Entry, b.Entry) })
		for _, m := range movements {
			if entry := entryOf(&m.Movement); m.Treasury != (format.Hash{}) && !told[entry] {
				m.Via, m.Generation = format.Address{}, generation // Via only marked it for vetting
				all, told[entry] = append(all, m), true
			}
		}
	}
	return all, nil
}

// advisedTo reads a key's mailbox and then its chain, since advices move that way. It lists the chain's first.
func advisedTo(ctx context.Context, c *remote.Conn, key format.Key) (all []EarlierMovement, _ error) {
	var waiting []movement.Movement
	for note, err := range c.TellersNotes(ctx, key) {
		if err != nil {
			return nil, err
		} else if note.Advice != nil && api.MovesMoney(&note) {
			waiting = api.AppendLegs(waiting, api.AdvisedMovement(&note))
		}
	}
	var last uint64
	add := func(movements []movement.Movement, number uint64) {
		for _, m := range movements {
			all = append(all, EarlierMovement{Movement: m, Number: number})
		}
	}
	for page, err := range c.Walk(ctx, key, wire.ReadChain{Partition: key.Address(), From: 1, Changes: true}, 0) {
		if err != nil {
			return nil, err
		}
		for i, sealed := range page.Changes {
			last = page.Stretch.Headers[i].Number
			change, err := ledger.OpenChange(c.Net, key, &page.Stretch.Headers[i], sealed)
			if err != nil && !errors.Is(err, ledger.ErrUnreadable) {
				return nil, err
			}
			if record, err := movement.Decode(change.Movements, nil); err == nil {
				add(api.WithoutForged(c.Net, key.Wallet(), record.Movements), last)
			}
		}
	}
	add(waiting, last+1)
	return all, nil
}
