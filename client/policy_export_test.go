package client

import (
	"context"

	"noterelay.example/noterelay/client/internal/remote"
)

// spoilEarlyPolicy makes every read of a key's early policy fail.
func spoilEarlyPolicy(ctx context.Context, c *remote.Conn, key Key) error {
	_, err := c.AppendSide(ctx, c.EarlyPolicyKey(key), &Header{}, &Hash{0xff, 0xff, 0xff})
	return err
}

// SpoilEarlyPolicy makes every read of a key's early policy fail.
func (c *Client) SpoilEarlyPolicy(ctx context.Context, key Key) error {
	return spoilEarlyPolicy(ctx, c.conn, key)
}
