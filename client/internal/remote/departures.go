package remote

import (
	"context"

	"noterelay.example/noterelay/client/internal/link"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/money"
)

// Standing asks what anyone may know of a chain. Unless it is fresh, that of an open chain may be stale.
func (c *Conn) Standing(ctx context.Context, chain format.Address, fresh bool) (*wire.Standing, error) {
	standing, _, err := link.Do[*wire.Standing](ctx, c.Pool, link.Call{Body: &wire.AskStanding{Mailbox: chain, Fresh: fresh}}, nil)
	return standing, err
}

// IsTeller reports whether an address is that of a teller which has joined its treasury.
func (c *Conn) IsTeller(ctx context.Context, chain format.Address) (bool, error) {
	standing, _, err := link.Do[*wire.Standing](ctx, c.Pool, link.Call{Body: &wire.AskStanding{Mailbox: chain, Teller: true}}, nil)
	return err == nil && standing.Teller, err
}

// HasLeft reports whether an address is that of a desk which has left its account, so that its chain is closed.
func (c *Conn) HasLeft(ctx context.Context, desk format.Address) (bool, error) {
	standing, err := c.Standing(ctx, desk, true)
	return err == nil && standing.Closed, err
}

// IsLeaving reports whether a desk has handed over, so that it consumes direct notes and little else.
func (c *Conn) IsLeaving(ctx context.Context, desk format.Address) (bool, error) {
	standing, err := c.Standing(ctx, desk, true)
	return err == nil && standing.Leaving != nil, err
}

func HeirOf(standing *wire.Standing) *format.Address {
	if standing.Leaving == nil {
		return nil
	}
	return standing.Leaving.Heir
}

// AskWhetherTeller answers money.IsTeller.
func (c *Conn) AskWhetherTeller(ctx context.Context, key format.Address) (money.Answer, error) {
	standing, _, err := link.Do[*wire.Standing](ctx, c.Pool, link.Call{Body: &wire.AskStanding{Mailbox: key, Teller: true}}, nil)
	if err != nil {
		return money.Answer{}, err
	}
	return money.Answer{Yes: standing.Teller, Treasury: standing.Account}, nil
}
