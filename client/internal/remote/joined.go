package remote

import (
	"context"

	"noterelay.example/noterelay/internal/format"
)

// HasJoined reports whether a desk has bound its chain to an account. It needs no majority,
// so a desk that has only just joined may not count yet.
func (c *Conn) HasJoined(ctx context.Context, account *format.Account, desk format.Address) (bool, error) {
	standing, err := c.Standing(ctx, desk, false)
	return err == nil && standing.Account == account.ID(c.Net), err
}
