package members

import (
	"cmp"
	"context"
	"errors"

	"noterelay.example/noterelay/client/internal/link"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
)

var ErrDirectNoteWaits = Stranded("a direct note waits for this desk, and could not go back. Hand over again, which consumes it")

// LookLast returns nil once no direct note for a desk waits, and none can get a receipt. Its leaving must be committed.
// Any one operator can show that, so the first that does decides.
func LookLast(ctx context.Context, c *remote.Conn, key format.Key) (failure error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers := make(chan error, len(c.Pool.Operators))
	for _, operator := range c.Pool.Operators {
		go func() {
			alone := &remote.Conn{Net: c.Net, Pool: c.Pool.Aside(operator)}
			defer alone.Close()
			answers <- lookForDirectNotes(ctx, alone, key)
		}()
	}
	for range c.Pool.Operators {
		err := <-answers
		if err == nil || errors.Is(err, ErrStranded) {
			return err
		}
		failure = cmp.Or(failure, err)
	}
	return failure
}

// lookForDirectNotes needs a client of one operator, since only the one that has answered is sure to hold those notes.
func lookForDirectNotes(ctx context.Context, c *remote.Conn, key format.Key) error {
	question := &wire.AskStanding{Mailbox: key.Address(), LastLook: true}
	if standing, _, err := link.Do[*wire.Standing](ctx, c.Pool, link.Call{Body: question}, nil); err != nil || standing.Leaving == nil {
		return cmp.Or(err, errors.New("an operator does not know that the desk is leaving"))
	}
	for note, err := range c.Inbox(ctx, key) {
		if err != nil || note.Direct() {
			return cmp.Or(err, ErrDirectNoteWaits)
		}
	}
	return nil
}
