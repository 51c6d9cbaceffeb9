package remote

import (
	"context"

	"noterelay.example/noterelay/client/internal/mailbox"
	"noterelay.example/noterelay/internal/format"
)

// HasMail reports whether a note waits for key. It is far cheaper than Inbox.
func (c *Conn) HasMail(ctx context.Context, key format.Key) (bool, error) {
	return mailbox.NewReader(c.Pool, key).HasAny(ctx)
}
