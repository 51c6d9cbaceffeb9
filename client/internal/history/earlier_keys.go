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

// UnderEarlierKeys returns the changes to a recovered wallet's accounts of which its earlier keys were told, each once
// and in order. A thief may have spoiled those chains, so it passes over what it cannot read.
func UnderEarlierKeys(ctx context.Context, c *remote.Conn, key format.Key) (all []movement.Movement, _ error) {
	told := map[accountEntry]bool{}
	for _, earlier := range key.Earlier() {
		movements, err := advisedTo(ctx, c, earlier)
		if err != nil {
			return nil, err
		}
		slices.SortStableFunc(movements, func(a, b movement.Movement) int { return cmp.Compare(a.Entry, b.Entry) })
		for _, m := range movements {
			if m.Treasury != (format.Hash{}) && !told[entryOf(&m)] {
				m.Via = format.Address{} // which only marked it for vetting
				all, told[entryOf(&m)] = append(all, m), true
			}
		}
	}
	return all, nil
}

// advisedTo reads a key's mailbox and then its chain, since advices move that way.
func advisedTo(ctx context.Context, c *remote.Conn, key format.Key) (all []movement.Movement, _ error) {
	for note, err := range c.TellersNotes(ctx, key) {
		if err != nil {
			return nil, err
		} else if note.Advice != nil && api.MovesMoney(&note) {
			all = api.AppendLegs(all, api.AdvisedMovement(&note))
		}
	}
	for page, err := range c.Walk(ctx, key, wire.ReadChain{Partition: key.Address(), From: 1, Changes: true}, 0) {
		if err != nil {
			return nil, err
		}
		for i, sealed := range page.Changes {
			change, err := ledger.OpenChange(c.Net, key, &page.Stretch.Headers[i], sealed)
			if err != nil && !errors.Is(err, ledger.ErrUnreadable) {
				return nil, err
			}
			if record, err := movement.Decode(change.Movements, nil); err == nil {
				all = append(all, api.WithoutForged(c.Net, key.Wallet(), record.Movements)...)
			}
		}
	}
	return all, nil
}
