package remote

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

// ReadSide fills in a side chain's last value, and returns its header. That is zero if the chain is empty.
func (c *Conn) ReadSide(ctx context.Context, side format.Key, value codec.Value) (*format.Header, error) {
	page, err := c.ReadChain(ctx, side, wire.ReadChain{Partition: side.Address(), Changes: true}, 0)
	if err != nil || len(page.Stretch.Headers) == 0 {
		return &format.Header{}, err
	}
	last := &page.Stretch.Headers[0]
	return last, keyed.Open(c.Net, side, last, page.Changes[0], value)
}

// An appender is appendSide or appendControl.
type appender func(ctx context.Context, side format.Key, last *format.Header, value codec.Value) (*format.Header, error)

// AppendSide puts value on a side chain after last, and returns its header, or nil if another value got there first.
func (c *Conn) AppendSide(ctx context.Context, side format.Key, last *format.Header, value codec.Value) (*format.Header, error) {
	return c.appendBy(ctx, link.Call{Key: &side}, last, value)
}

// appendBy is appendSide with a call's options. Its Key is the side chain's.
func (c *Conn) appendBy(ctx context.Context, call link.Call, last *format.Header, value codec.Value) (*format.Header, error) {
	return c.appendAs(ctx, call, wire.Submit{Claim: sideClaim}, last, value)
}

// AppendControl is appendSide for a rare, small value that low disks must not keep out.
func (c *Conn) AppendControl(ctx context.Context, side format.Key, last *format.Header, value codec.Value) (*format.Header, error) {
	return c.appendAs(ctx, link.Call{Key: &side}, wire.Submit{Claim: sideClaim, Control: true}, last, value)
}

func (c *Conn) appendAs(ctx context.Context, call link.Call, submit wire.Submit, last *format.Header, value codec.Value) (*format.Header, error) {
	t, err := keyed.Next(c.Net, *call.Key, last, value)
	if err != nil {
		return nil, err
	}
	submit.Transition = t
	committed, err := c.propose(ctx, call, &submit)
	if err != nil || committed.Headers[0].Hash(c.Net) != t.Hash(c.Net) {
		return nil, err
	}
	return &t.Header, nil
}

// SubmitControl proposes a transition that moves no note, without a Writer. It returns the headers from the one that was committed at its number.
func (c *Conn) SubmitControl(ctx context.Context, call link.Call, claim format.Claim, t *format.Transition) (*format.Stretch, error) {
	return c.propose(ctx, call, &wire.Submit{Claim: claim, Transition: t, Control: true})
}

func (c *Conn) propose(ctx context.Context, call link.Call, submit *wire.Submit) (*format.Stretch, error) {
	c.Wrote.Store(true)
	return c.submit(ctx, call, submit)
}

// submit is propose for a transition that leaves nothing in doubt if it fails.
func (c *Conn) submit(ctx context.Context, call link.Call, submit *wire.Submit) (*format.Stretch, error) {
	t := submit.Transition
	call.Body = submit
	committed, _, err := link.Do(ctx, c.Pool, call, func(s *format.Stretch) error {
		if len(s.Headers) == 0 || s.Headers[0].Number != t.Number {
			return errors.New("it answered for another transition")
		}
		return s.Verify(c.Net, t.Partition)
	})
	return committed, err
}
