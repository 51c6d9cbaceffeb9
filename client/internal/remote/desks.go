package remote

import (
	"context"
	"errors"

	"noterelay.example/noterelay/client/internal/link"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
)

// ErrNotYet says that a fact does not hold yet, so the note that needs it must be offered again later.
var ErrNotYet = errors.New("a desk's leaving is not finished yet")

// IsElder reports whether a key joined an account under a release that had no tellers. Those are refused, so the answer holds for ever.
func (c *Conn) IsElder(ctx context.Context, account format.Hash, key format.Address) (bool, error) {
	standing, err := c.StandingWithStart(ctx, key)
	return err == nil && standing.Account == account && !standing.Young, err
}

// StandingWithStart is a fresh standing that also tells under which kind of release the chain began.
func (c *Conn) StandingWithStart(ctx context.Context, key format.Address) (*wire.Standing, error) {
	standing, _, err := link.Do[*wire.Standing](ctx, c.Pool, link.Call{Body: &wire.AskStanding{Mailbox: key, Start: true}}, nil)
	return standing, err
}
