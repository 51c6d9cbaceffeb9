package client

import (
	"context"

	"noterelay.example/noterelay/client/internal/link"
	"noterelay.example/noterelay/internal/format/wire"
)

// HearsOfRecovery reports whether the operator that answers tells of one.
func (c *Client) HearsOfRecovery(ctx context.Context) bool {
	anyone := GenerateKey().Address()
	standing, _, err := link.Do[*wire.Standing](ctx, c.pool, link.Call{Body: &wire.AskStanding{Mailbox: anyone, Start: true, Towards: &anyone}}, nil)
	return err == nil && standing.Recovered > 0
}
