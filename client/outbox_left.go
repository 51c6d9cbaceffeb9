package client

import (
	"context"
	"errors"
)

var errRecipientLeft = errors.New("the recipient is a desk that has left its account, and never had this note")

// settleAtLeaver ends a doubt if the note's recipient has left. Its mailbox then has the note or never will, whoever else has sent it.
func (c *Client) settleAtLeaver(ctx context.Context, note *Note, doubt Result) Result {
	if left, _ := c.HasLeft(ctx, note.To); !left { // without an answer, it stays in doubt
		return doubt
	}
	switch err := c.confirm(ctx, note.To, note.ID); {
	case err == nil:
		return Result{Outcome: Saved, NoteID: note.ID}
	case errors.Is(err, errNotHeld):
		return refused(note.ID, errRecipientLeft)
	}
	return doubt
}
