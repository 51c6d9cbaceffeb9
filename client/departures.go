package client

import (
	"context"
	"errors"
	"sync"

	"noterelay.example/noterelay/client/internal/link"
	"noterelay.example/noterelay/internal/format/wire"
)

// departures is what a writer has found out about desks that have left.
type departures struct {
	closed  sync.Map // their standings
	keyless sync.Map // the closed desks that named this one, and left it no key. Any goroutine may use it.
}

// standing asks what anyone may know of a chain. Unless it is fresh, that of an open chain may be stale.
func (c *Client) standing(ctx context.Context, chain Address, fresh bool) (*wire.Standing, error) {
	standing, _, err := link.Do[*wire.Standing](ctx, c.pool, link.Call{Body: &wire.AskStanding{Mailbox: chain, Fresh: fresh}}, nil)
	return standing, err
}

// HasLeft reports whether an address is that of a desk which has left its account, so that its chain is closed.
func (c *Client) HasLeft(ctx context.Context, desk Address) (bool, error) {
	standing, err := c.standing(ctx, desk, true)
	return err == nil && standing.Closed, err
}

// LeftWithoutPaying reports whether the operators show that a desk's chain has closed with no transition for an id.
func (c *Client) LeftWithoutPaying(ctx context.Context, key Key, id string) bool {
	if left, _ := c.HasLeft(ctx, key.Address()); !left { // without an answer, nothing is shown
		return false
	}
	sent, err := c.findAfter(ctx, key, id, 0)
	return errors.Is(err, ErrUnknownKey) || err == nil && sent.Outcome == InDoubt && sent.NoteID == NoteID{} && sent.Ref == Ref{}
}

// IsLeaving reports whether a desk has handed over, so that it consumes direct notes and little else.
func (c *Client) IsLeaving(ctx context.Context, desk Address) (bool, error) {
	standing, err := c.standing(ctx, desk, true)
	return err == nil && standing.Leaving != nil, err
}

func heirOf(standing *wire.Standing) *Address {
	if standing.Leaving == nil {
		return nil
	}
	return standing.Leaving.Heir
}
