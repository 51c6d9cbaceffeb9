package client

import "context"

// SpoilEarlyPolicy makes every read of a key's early policy fail.
func (c *Client) SpoilEarlyPolicy(ctx context.Context, key Key) error {
	_, err := c.appendSide(ctx, c.earlyPolicyKey(key), &Header{}, &Hash{0xff, 0xff, 0xff})
	return err
}
