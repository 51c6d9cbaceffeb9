package client

import (
	"context"

	"noterelay.example/noterelay/client/internal/link"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/internal/format/wire"
)

// hearsOfRecovery reports whether the operator that answers tells of one.
func hearsOfRecovery(ctx context.Context, c *remote.Conn) bool {
	anyone := GenerateKey().Address()
	standing, _, err := link.Do[*wire.Standing](ctx, c.Pool, link.Call{Body: &wire.AskStanding{Mailbox: anyone, Start: true, Towards: &anyone}}, nil)
	return err == nil && standing.Recovered > 0
}

// HearsOfRecovery reports whether the operator that answers tells of one.
func (c *Client) HearsOfRecovery(ctx context.Context) bool {
	return hearsOfRecovery(ctx, c.conn)
}
