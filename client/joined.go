package client

import "context"

// HasJoined reports whether a desk has bound its chain to an account. It needs no majority,
// so a desk that has only just joined may not count yet.
func (c *Client) HasJoined(ctx context.Context, account *Account, desk Address) (bool, error) {
	standing, err := c.standing(ctx, desk, false)
	return err == nil && standing.Account == account.ID(c.net), err
}
