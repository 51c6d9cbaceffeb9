package client

import (
	"context"
	"slices"
)

// Unjoined returns the listed desks to which a member had paid nothing at a root, since they have not joined even now.
// Such a key is paid at a teller. The root alone cannot tell that: it may hold a payment, and lack its payee's join.
func (c *Client) Unjoined(ctx context.Context, key Key, account *Account, root *Root) (desks []Address, _ error) {
	var own uint64
	for _, leaf := range root.Leaves {
		if leaf.Partition == key.Address() {
			own = leaf.Number
		}
		if leaf.Number > 0 || account.Index(leaf.Partition) < 0 || account.IsTeller(leaf.Partition) {
			continue
		}
		if standing, err := c.standing(ctx, leaf.Partition, true); err != nil {
			return nil, err
		} else if standing.Account != root.Account {
			desks = append(desks, leaf.Partition)
		}
	}
	if desks == nil || own == 0 {
		return desks, nil
	}
	if suspense, err := c.Suspended(ctx, key, own); err != nil || suspense.Entries > 0 { // one with no amount may be such a desk's money
		return nil, err
	}
	if elder, err := c.isElder(ctx, root.Account, key.Address()); err != nil || !elder {
		return desks, err
	}
	// An earlier release did pay them straight. That is in suspense by the time that the chain knows of tellers.
	past, err := c.changeAt(ctx, key, own)
	if err != nil || !slices.ContainsFunc(account.Tellers.Addresses, func(teller Address) bool { return account.Index(teller) < len(past.header.Marks) }) {
		return nil, err
	}
	return desks, nil
}
