package client

import "context"

func WasUsedAsWallet(c *Client, ctx context.Context, teller Key, wallet Address) (bool, error) {
	return c.conn.WasUsedAsWallet(ctx, teller, wallet)
}
