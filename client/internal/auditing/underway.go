package auditing

import (
	"context"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/history"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/movement"
)

// Underway is the payments and returns that a root shows as made to a desk, and not as consumed. No balance at that root has their money.
type Underway struct {
	Count   uint64
	Amounts ledger.Balances // but for the debts that a leaving desk hands over, and for bounces that wait
	Unknown bool            // there may be more, since transitions after the root have no record of their movements
}

// ReadUnderway returns what was on its way to a desk from its account's desks, at a root. It does not disturb a running writer.
func ReadUnderway(ctx context.Context, c *remote.Conn, key format.Key, root *format.Root) (u Underway, _ error) {
	covered := map[format.Address]uint64{}
	for _, leaf := range root.Leaves {
		covered[leaf.Partition] = leaf.Number
	}
	type output struct {
		payer format.Address
		movement.Place
	}
	counted := map[output]bool{}
	count := func(m *movement.Movement) {
		if m.Place == nil {
			return
		}
		out := output{m.Party, *m.Place}
		if m.Via != (format.Address{}) {
			out.payer = m.Via
		}
		isBounce := out.Number == 0 // which has no place of its own, and so always counts
		if !isBounce && (out.Number > covered[out.payer] || counted[out]) {
			return
		}
		counted[out] = true
		u.Count++
		_ = u.Amounts.Credit(m.Asset, m.Amount) // past the limit of assets, it is only counted
	}
	// A note moves from the mailbox into the chain, so this looks in that order.
	for note, err := range c.Inbox(ctx, key) {
		if err != nil {
			return u, err
		}
		if api.MovesMoney(&note) {
			count(new(history.MovementAt(&note, root.Account, nil)))
		}
	}
	for posting, err := range history.Postings(ctx, c, key, covered[key.Address()], 0) {
		if err != nil {
			return u, err
		}
		for i := range posting.Movements {
			count(&posting.Movements[i])
		}
		u.Unknown = u.Unknown || posting.Incomplete
	}
	return u, nil
}
