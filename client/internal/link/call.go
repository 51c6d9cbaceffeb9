package link

import (
	"context"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
)

// A Call is a request with one reply, that is safe to repeat.
type Call struct {
	Body    codec.Value
	Key     *format.Key
	Prefer  *int // an operator to stay with, or None
	OneDial bool // give up as soon as a dial fails
}

type call[R codec.Value] struct {
	errand
	body     codec.Value
	check    func(R) error
	ended    chan struct{}
	reply    R
	operator int
	err      error
}

// Do returns the first reply that passes check, which may be nil, and the operator that sent it.
func Do[R codec.Value](ctx context.Context, p *Pool, request Call, check func(R) error) (R, int, error) {
	c := &call[R]{body: request.Body, check: check, ended: make(chan struct{}), operator: None}
	c.errand = errand{pool: p, task: c, key: request.Key, prefer: None, oneDial: request.OneDial}
	if request.Prefer != nil {
		c.prefer = *request.Prefer
	}
	switch body := request.Body.(type) {
	case *wire.Fetch:
		c.longPoll = body.Wait
	case *wire.ReadChain:
		c.raced, c.rival, c.prefer = true, None, p.Swift(c.prefer)
	}
	if ctx.Err() == nil {
		c.start()
	}
	select {
	case <-c.ended:
	case <-ctx.Done():
		c.abort(context.Cause(ctx))
	}
	return c.reply, c.operator, c.err
}

func (c *call[R]) request(*attempt) codec.Value { return c.body }

func (c *call[R]) hear(a *attempt, body codec.Value) (bool, error) {
	if problem, ok := body.(*wire.Problem); ok && final(problem) {
		c.operator = a.operator
		c.errand.giveUp(problem)
		return true, nil
	}
	reply, ok := body.(R)
	if !ok {
		return true, Failure(body)
	}
	if c.check != nil {
		if err := c.check(reply); err != nil {
			return true, err
		}
	}
	c.reply, c.operator = reply, a.operator
	if c.raced {
		c.crown(a)
	}
	c.end()
	close(c.ended)
	return true, nil
}

func (c *call[R]) refusable() bool { return false }

func (c *call[R]) giveUp(cause error) {
	c.err = cause
	close(c.ended)
}
