package client

import (
	"cmp"
	"context"
	"errors"
	"time"

	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/pause"
)

var errDirectNoteWaits = stranded("a direct note waits for this desk, and could not go back. Hand over again, which consumes it")

// lookLast returns nil once no direct note for a desk waits, and none can get a receipt. Its leaving must be committed.
//
// The operators that voted for that object to such a note. So one that can still get a receipt was admitted before, and its operator soon gives up on it.
// A client that reaches a majority need not wait for that.
func (c *Client) lookLast(ctx context.Context, key Key) error {
	givenUp := time.Now().Add(2 * wire.DoubtAfter)
	if sure, err := c.lookAtMajority(ctx, key); sure {
		return err
	}
	if !pause.For(ctx, time.Until(givenUp)) {
		return context.Cause(ctx)
	}
	return c.lookForDirectNotes(ctx, key)
}

// lookAtMajority asks operators one by one, each first whether it knows of the leaving, and then for the mailbox, which shows what it signed for before.
func (c *Client) lookAtMajority(ctx context.Context, key Key) (sure bool, _ error) {
	ctx, cancel := context.WithTimeout(ctx, 2*wire.DoubtAfter)
	defer cancel()
	answers := make(chan error, len(c.pool.Operators))
	for _, operator := range c.pool.Operators {
		go func() {
			alone := &Client{net: c.net, pool: c.pool.Aside(operator)}
			defer alone.Close()
			answers <- alone.lookForDirectNotes(ctx, key)
		}()
	}
	missing := c.net.Majority()
	for range c.pool.Operators {
		err := <-answers
		if err == nil {
			missing--
		}
		if missing == 0 || errors.Is(err, ErrStranded) {
			return true, err
		}
	}
	return false, nil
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
