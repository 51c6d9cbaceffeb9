package client

import (
	"context"
	"errors"
)

var errRecipientLeft = errors.New("the recipient is a desk that has left its account, and never had this note")

// missedALeaver reports a note that can never take effect, whoever else has sent it: its recipient's chain has closed without it.
func (c *Client) missedALeaver(ctx context.Context, note *Note) bool {
	if left, _ := c.HasLeft(ctx, note.To); !left { // without an answer, it stays in doubt
		return false
	}
	return errors.Is(c.confirm(ctx, note.To, note.ID), errNotHeld)
}
