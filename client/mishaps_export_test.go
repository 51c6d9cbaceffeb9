package client

import (
	"context"

	"noterelay.example/noterelay/internal/format/slip"
)

// LastRecovery returns when a wallet takes the operators to have last recovered.
func (c *Client) LastRecovery(ctx context.Context, teller, wallet Address) slip.Time {
	return c.mishapsOf(ctx, teller, wallet).recovered
}
