package client

import (
	"context"
	"errors"
)

var errRecipientLeft = errors.New("the recipient is a desk that has left its account, and never had this note")

// settleAtLeaver refuses a note whose recipient has left without it, whoever else has sent it.
// One that its mailbox holds stays in doubt: it may have reached a majority only once nobody could credit it.
func (c *Client) settleAtLeaver(ctx context.Context, note *Note, doubt Result) Result {
	if left, _ := c.HasLeft(ctx, note.To); !left { // without an answer, it stays in doubt
		return doubt
	}
	if errors.Is(c.confirm(ctx, note.To, note.ID), errNotHeld) {
		return refused(note.ID, errRecipientLeft)
	}
	return doubt
}
