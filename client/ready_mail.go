package client

import (
	"context"

	"noterelay.example/noterelay/client/internal/mailbox"
)

// HasReadyMail is HasMail for a standby. It never waits for an operator's archive, so it sees a note with an old date only a little later.
func (c *Client) HasReadyMail(ctx context.Context, key Key) (bool, error) {
	return mailbox.NewReader(c.pool, key).HasReady(ctx)
}
