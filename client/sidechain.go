package client

import (
	"context"
	"errors"

	"noterelay.example/noterelay/client/internal/link"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/keyed"
	"noterelay.example/noterelay/internal/format/wire"
)

// A side chain keeps a small value at the operators, for all machines that hold a key.
// Its writers share one claim, so none fences another, and of two transitions
// with one number the operators commit exactly one.
var sideClaim = format.Claim{Counter: 1}

// readSide fills in a side chain's last value, and returns its header. That is zero if the chain is empty.
func (c *Client) readSide(ctx context.Context, side Key, value codec.Value) (*Header, error) {
	page, err := c.readChain(ctx, side, wire.ReadChain{Partition: side.Address(), Changes: true}, 0)
	if err != nil || len(page.Stretch.Headers) == 0 {
		return &Header{}, err
	}
	last := &page.Stretch.Headers[0]
	return last, keyed.Open(c.net, side, last, page.Changes[0], value)
}

// An appender is appendSide or appendControl.
type appender func(ctx context.Context, side Key, last *Header, value codec.Value) (*Header, error)

// appendSide puts value on a side chain after last, and returns its header, or nil if another value got there first.
func (c *Client) appendSide(ctx context.Context, side Key, last *Header, value codec.Value) (*Header, error) {
	return c.appendBy(ctx, link.Call{Key: &side}, last, value)
}

// appendBy is appendSide with a call's options. Its Key is the side chain's.
func (c *Client) appendBy(ctx context.Context, call link.Call, last *Header, value codec.Value) (*Header, error) {
	return c.appendAs(ctx, call, wire.Submit{Claim: sideClaim}, last, value)
}

// appendControl is appendSide for a rare, small value that low disks must not keep out.
func (c *Client) appendControl(ctx context.Context, side Key, last *Header, value codec.Value) (*Header, error) {
	return c.appendAs(ctx, link.Call{Key: &side}, wire.Submit{Claim: sideClaim, Control: true}, last, value)
}

func (c *Client) appendAs(ctx context.Context, call link.Call, submit wire.Submit, last *Header, value codec.Value) (*Header, error) {
	t, err := keyed.Next(c.net, *call.Key, last, value)
	if err != nil {
		return nil, err
	}
	submit.Transition = t
	committed, err := c.propose(ctx, call, &submit)
	if err != nil || committed.Headers[0].Hash(c.net) != t.Hash(c.net) {
		return nil, err
	}
	return &t.Header, nil
}

// submitControl proposes a transition that moves no note, without a Writer. It returns the headers from the one that was committed at its number.
func (c *Client) submitControl(ctx context.Context, call link.Call, claim format.Claim, t *format.Transition) (*Stretch, error) {
	return c.propose(ctx, call, &wire.Submit{Claim: claim, Transition: t, Control: true})
}

func (c *Client) propose(ctx context.Context, call link.Call, submit *wire.Submit) (*Stretch, error) {
	c.wrote.Store(true)
	return c.submit(ctx, call, submit)
}

// submit is propose for a transition that leaves nothing in doubt if it fails.
func (c *Client) submit(ctx context.Context, call link.Call, submit *wire.Submit) (*Stretch, error) {
	t := submit.Transition
	call.Body = submit
	committed, _, err := link.Do(ctx, c.pool, call, func(s *Stretch) error {
		if len(s.Headers) == 0 || s.Headers[0].Number != t.Number {
			return errors.New("it answered for another transition")
		}
		return s.Verify(c.net, t.Partition)
	})
	return committed, err
}
