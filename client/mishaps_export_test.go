package client

import (
	"context"

	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/client/internal/wallets"
	"noterelay.example/noterelay/internal/format/slip"
)

// lastRecovery returns when a wallet takes the operators to have last recovered.
func lastRecovery(ctx context.Context, c *remote.Conn, teller, wallet Address) slip.Time {
	return wallets.MishapsOf(ctx, c, teller, wallet).Recovered
}

// AssumedRecovery returns when a wallet takes the operators to have last recovered.
func (c *Client) AssumedRecovery(ctx context.Context, teller, wallet Address) slip.Time {
	return lastRecovery(ctx, c.conn, teller, wallet)
}
