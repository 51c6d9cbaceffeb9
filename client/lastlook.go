package client

import (
	"cmp"
	"context"
	"errors"
)

var errDirectNoteWaits = stranded("a direct note waits for this desk, and could not go back. Hand over again, which consumes it")

// lookLast returns nil once no direct note for a leaving desk waits, and none can get a receipt.
//
// An operator that knows of the leaving objects to such a note. So this asks a majority one by one, each first for that and then for the
// mailbox, which shows what it signed for before. A client that is limited to fewer operators asks all of those.
func (c *Client) lookLast(ctx context.Context, key Key) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers := make(chan error, len(c.pool.Operators))
	for _, operator := range c.pool.Operators {
		go func() {
			alone := &Client{net: c.net, pool: c.pool.Aside(operator)}
			defer alone.Close()
			answers <- alone.lookForDirectNotes(ctx, key)
		}()
	}
	var failed error
	missing := min(c.net.Majority(), len(c.pool.Operators))
	for range c.pool.Operators {
		switch err := <-answers; {
		case errors.Is(err, ErrStranded):
			return err
		case err != nil:
			failed = cmp.Or(failed, err)
		case missing == 1:
			return nil
		default:
			missing--
		}
	}
	return failed
}

func (c *Client) lookForDirectNotes(ctx context.Context, key Key) error {
	if standing, err := c.standing(ctx, key.Address(), true); err != nil || standing.Leaving == nil {
		return cmp.Or(err, errors.New("an operator does not know that the desk is leaving"))
	}
	for note, err := range c.Inbox(ctx, key) {
		if err != nil || note.Direct() {
			return cmp.Or(err, errDirectNoteWaits)
		}
	}
	return nil
}
