package client

import (
	"cmp"
	"context"
	"errors"

	"noterelay.example/noterelay/client/internal/link"
	"noterelay.example/noterelay/internal/format/wire"
)

var errDirectNoteWaits = stranded("a direct note waits for this desk, and could not go back. Hand over again, which consumes it")

// lookLast returns nil once no direct note for a desk waits, and none can get a receipt. Its leaving must be committed.
// Any one operator can show that, so the first that does decides.
func (c *Client) lookLast(ctx context.Context, key Key) (failure error) {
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
	for range c.pool.Operators {
		err := <-answers
		if err == nil || errors.Is(err, ErrStranded) {
			return err
		}
		failure = cmp.Or(failure, err)
	}
	return failure
}

// lookForDirectNotes needs a client of one operator, since only the one that has answered is sure to hold those notes.
func (c *Client) lookForDirectNotes(ctx context.Context, key Key) error {
	question := &wire.AskStanding{Mailbox: key.Address(), LastLook: true}
	if standing, _, err := link.Do[*wire.Standing](ctx, c.pool, link.Call{Body: question}, nil); err != nil || standing.Leaving == nil {
		return cmp.Or(err, errors.New("an operator does not know that the desk is leaving"))
	}
	for note, err := range c.Inbox(ctx, key) {
		if err != nil || note.Direct() {
			return cmp.Or(err, errDirectNoteWaits)
		}
	}
	return nil
}
