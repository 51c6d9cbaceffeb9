package serve

import (
	"context"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
)

const (
	callBytes = 512 // what a call counts for, besides its notes
	maxKeys   = 64  // whose credentials a connection remembers
)

// take answers a request or passes it to the loop, or returns why not.
func (c *client) take(ctx context.Context, r *wire.Request) *wire.Problem {
	if c.steer(r) {
		return nil
	}
	if c.server.Stopping() {
		return wire.Problemf(wire.NotReady, "this node is stopping")
	}
	units, bytes := price(r.Body)
	if _, ping := r.Body.(*wire.Ping); ping {
		if pong := c.server.Loop.Pong(); pong != nil {
			c.reply(wire.Reply{ID: r.ID, Body: pong})
			return nil
		}
	} else if !c.share.allow(units) {
		return wire.Problemf(wire.RateLimited, "the access token allows %d notes or requests a second, of up to %d KiB each", c.token.Rate, unitBytes>>10)
	}
	if problem := c.check(r); problem != nil {
		return problem
	}
	if _, status := r.Body.(*wire.Status); status {
		c.answerStatus(ctx, r.ID)
	} else {
		c.pass(ctx, r, bytes)
	}
	return nil
}

// price returns what a request takes of its token's rate, and of the inbox.
func price(body codec.Value) (units int, bytes int64) {
	switch m := body.(type) {
	case *wire.Send:
		bytes = min(int64(format.SizeOf(m.Notes)), wire.MaxFrame)
		return max(len(m.Notes), int(bytes)/unitBytes), bytes
	case *wire.Submit:
		return max(1+len(m.Transition.Outputs), m.Transition.Adds()/unitBytes), int64(m.Transition.Size())
	case *wire.ReadRoot:
		return max(1, m.Account.Size()/unitBytes), callBytes
	}
	return 1, callBytes
}

func (c *client) check(r *wire.Request) *wire.Problem {
	if r.Key != nil && !c.holds(r.Key) {
		return wire.Problemf(wire.Denied, "the credential does not answer this connection's challenge")
	}
	if err := wire.Check(c.server.Network, r.Body); err != nil {
		return wire.Problemf(wire.Invalid, "%v", err)
	}
	if _, send := r.Body.(*wire.Send); !send && !c.begin(r.ID) {
		return wire.Problemf(wire.Overloaded, "a connection may have %d requests open, each with its own id", wire.MaxOpen)
	}
	return nil
}

func (c *client) answerStatus(ctx context.Context, id uint64) {
	c.conn.StepAside()
	health := c.server.Health(ctx)
	c.reply(wire.Reply{ID: id, Body: &health})
}

func (c *client) pass(ctx context.Context, r *wire.Request, bytes int64) {
	call := wire.Call{Conn: c.id, ID: r.ID, Sender: c.token.ID, Body: r.Body}
	if r.Key != nil {
		call.Key = &r.Key.Address
	}
	c.server.Loop.Call(ctx, call, bytes, c.conn.StepAside)
}

func (c *client) holds(k *format.Credential) bool {
	if c.keys[*k] {
		return true
	}
	if !c.challenge.Accepts(c.server.Network, k) {
		return false
	}
	if c.keys == nil || len(c.keys) >= maxKeys {
		c.keys = map[format.Credential]bool{}
	}
	c.keys[*k] = true
	return true
}

// begin counts a call as open, and reports whether there was room.
func (c *client) begin(id uint64) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Now()
	if len(c.open) >= wire.MaxOpen {
		for id, since := range c.open { // a forwarded call is lost if its node dies
			if now.Sub(since) > patience {
				delete(c.open, id)
			}
		}
	}
	if _, repeated := c.open[id]; repeated || len(c.open) >= wire.MaxOpen {
		return false
	}
	if c.open == nil {
		c.open = map[uint64]time.Time{}
	}
	c.open[id] = now
	return true
}
