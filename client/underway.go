package client

import (
	"context"

	"noterelay.example/noterelay/internal/format/movement"
)

// Underway is the payments and returns that a root shows as made to a desk, and not as consumed. No balance at that root has their money.
type Underway struct {
	Count   uint64
	Amounts Balances // but for the debts that a leaving desk hands over, and for bounces that wait
	Unknown bool     // there may be more, since transitions after the root have no record of their movements
}

// Underway returns what was on its way to a desk from its account's desks, at a root. It does not disturb a running writer.
func (c *Client) Underway(ctx context.Context, key Key, root *Root) (u Underway, _ error) {
	covered := map[Address]uint64{}
	for _, leaf := range root.Leaves {
		covered[leaf.Partition] = leaf.Number
	}
	type output struct {
		payer Address
		movement.Place
	}
	counted := map[output]bool{}
	count := func(m *Movement) {
		if m.Place == nil {
			return
		}
		out := output{m.Party, *m.Place}
		if m.Via != (Address{}) {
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
		if note.movesMoney() {
			count(new(note.movementAt(root.Account, nil)))
		}
	}
	for posting, err := range c.Postings(ctx, key, covered[key.Address()], 0) {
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
