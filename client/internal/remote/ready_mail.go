package remote

import (
	"context"

	"noterelay.example/noterelay/client/internal/mailbox"
	"noterelay.example/noterelay/internal/format"
)

// HasReadyMail is HasMail for a standby. It never waits for an operator's archive, so it sees a note with an old date only a little later.
func (c *Conn) HasReadyMail(ctx context.Context, key format.Key) (bool, error) {
	return mailbox.NewReader(c.Pool, key).HasReady(ctx)
}
