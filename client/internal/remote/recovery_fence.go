package remote

import (
	"context"

	"noterelay.example/noterelay/internal/format"
)

// RecoveryFence returns the mark that a claim of the chain would be told, or 0. It fences nobody.
func (c *Conn) RecoveryFence(ctx context.Context, chain format.Address) (uint64, error) {
	standing, err := c.Standing(ctx, chain, true)
	if err != nil || !standing.Fences {
		return 0, err
	}
	return standing.Recovered, nil
}
