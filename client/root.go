package client

import (
	"context"
	"errors"
	"slices"

	"noterelay.example/noterelay/client/internal/link"
	"noterelay.example/noterelay/internal/format/wire"
)

// Root returns the account's latest root, verified, for a member or an auditor.
// It is never lower than one that anyone read before the call. The client checks that against those that it has returned.
func (c *Client) Root(ctx context.Context, key Key, account *Account) (*Root, error) {
	if err := account.Check(); err != nil {
		return nil, invalid(err)
	}
	id := account.ID(c.net)
	c.mu.Lock()
	floor := c.roots[id]
	c.mu.Unlock()
	root, _, err := link.Do(ctx, c.pool, link.Call{Body: &wire.ReadRoot{Account: *account}, Key: &key}, func(root *Root) error {
		if err := root.Verify(c.net, account); err != nil {
			return err
		}
		if !covers(root.Leaves, floor) {
			return errors.New("its root is lower than one seen before")
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if covers(root.Leaves, c.roots[id]) {
		if c.roots == nil {
			c.roots = map[Hash][]Leaf{}
		}
		c.roots[id] = slices.Clone(root.Leaves)
	}
	return root, nil
}

// covers reports whether no leaf went back, or changed in place.
func covers(later, earlier []Leaf) bool {
	for i, leaf := range earlier {
		if i >= len(later) || later[i].Number <= leaf.Number && later[i] != leaf {
			return false
		}
	}
	return true
}
