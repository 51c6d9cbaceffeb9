package remote

import (
	"context"
	"errors"
	"slices"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/link"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
)

// Root returns the account's latest root, verified, for a member or an auditor.
// It is never lower than one that anyone read before the call. The client checks that against those that it has returned.
func (c *Conn) Root(ctx context.Context, key format.Key, account *format.Account) (*format.Root, error) {
	if err := account.Check(); err != nil {
		return nil, api.Invalid(err)
	}
	id := account.ID(c.Net)
	c.mu.Lock()
	floor := c.roots[id]
	c.mu.Unlock()
	root, _, err := link.Do(ctx, c.Pool, link.Call{Body: &wire.ReadRoot{Account: *account}, Key: &key}, func(root *format.Root) error {
		if err := root.Verify(c.Net, account); err != nil {
			return err
		}
		if !Covers(root.Leaves, floor) {
			return errors.New("its root is lower than one seen before")
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if Covers(root.Leaves, c.roots[id]) {
		if c.roots == nil {
			c.roots = map[format.Hash][]format.Leaf{}
		}
		c.roots[id] = slices.Clone(root.Leaves)
	}
	return root, nil
}

// Covers reports whether no leaf went back, or changed in place.
func Covers(later, earlier []format.Leaf) bool {
	for i, leaf := range earlier {
		if i >= len(later) || later[i].Number <= leaf.Number && later[i] != leaf {
			return false
		}
	}
	return true
}
