package remote

import (
	"context"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
)

// AccountOf returns the account that a key's chain is bound to, with all its amendments, or nil for a key that has joined none.
func (c *Conn) AccountOf(ctx context.Context, key format.Key) (*format.Account, error) {
	return c.JoinedAccount(ctx, key)
}

func (c *Conn) JoinedAccount(ctx context.Context, key format.Key) (*format.Account, error) {
	page, err := c.ReadChain(ctx, key, wire.ReadChain{Partition: key.Address()}, 0)
	if err != nil || page.Account == nil {
		return nil, err
	}
	return c.Latest(ctx, key, page.Account)
}
