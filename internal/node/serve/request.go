package serve

import (
	"context"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/node/loop"
)

const maxKeys = 64 // whose credentials a connection remembers

// take answers a request or queues it for admission, or returns why not. It does nothing costly.
func (c *client) take(r *wire.Request) *wire.Problem {
	if problem := wire.CheckWriter(c.version, r.Body); problem != nil {
		return problem
	}
	c.steer(r)
	if c.server.Stopping() {
		return wire.Problemf(wire.NotReady, "this node is stopping")
	}
	_, ping := r.Body.(*wire.Ping)
	if ping {
		if pong := c.server.Loop.Pong(); pong != nil {
			c.reply(wire.Reply{ID: r.ID, Body: pong})
			return nil
		}
	}
	if _, send := r.Body.(*wire.Send); !send && !c.begin(r.ID) {
		return wire.Problemf(wire.Overloaded, "a connection may have %d requests open, each with its own id", wire.MaxOpen)
	}
	if ping { // its answer will show that the disk moves again
		c.server.Loop.Call(loop.Batch{Calls: []wire.Call{c.callOf(r)}})
	} else {
		c.server.enqueue(c, r)
	}
	return nil
}

func (c *client) decline(r *wire.Request, problem *wire.Problem) {
	if send, ok := r.Body.(*wire.Send); ok {
		problem = problem.About(send.Notes)
	}
	c.reply(wire.Reply{ID: r.ID, Body: problem})
}

// units returns what a request takes of its token's rate.
func units(body codec.Value) int {
	switch m := body.(type) {
	case *wire.Send:
		return max(len(m.Notes), format.SizeOf(m.Notes)/unitBytes)
	case *wire.Submit:
		return max(1+len(m.Transition.Outputs), m.Transition.Adds()/unitBytes)
	case *wire.ReadRoot:
		return max(1, m.Account.Size()/unitBytes)
	}
	return 1
}

// check charges the token for an admitted request, and makes the costly checks.
func (c *client) check(r *wire.Request) *wire.Problem {
	if !c.share.allow(units(r.Body)) {
		return wire.Problemf(wire.RateLimited, "the access token allows %d notes or requests a second, of up to %d KiB each", c.token.Rate, unitBytes>>10)
	}
	if r.Key != nil && !c.holds(r.Key) {
		return wire.Problemf(wire.Denied, "the credential does not answer this connection's challenge")
	}
	if err := wire.Check(c.server.Network, r.Body); err != nil {
		return wire.Refusal(err)
	}
	return nil
}

func (c *client) answerStatus(ctx context.Context, id uint64) {
	health := c.server.Health(ctx)
	if c.version == 1 { // it could not read these
		health.Estimate, health.Stalled = false, nil
	}
	c.reply(wire.Reply{ID: id, Body: &health})
}

func (c *client) callOf(r *wire.Request) wire.Call {
	call := wire.Call{Conn: c.id, ID: r.ID, Sender: c.token.ID, Body: r.Body}
	if r.Key != nil {
		call.Key = &r.Key.Address
		if r.Key.Custody.Generation > 0 {
			call.Custody = &r.Key.Custody
		}
	}
	return call
}

// holds reports whether a credential answers the connection's challenge.
func (c *client) holds(k *format.Credential) bool {
	c.mu.Lock()
	known := c.keys[*k]
	c.mu.Unlock()
	if known {
		return true
	}
	if !c.challenge.Accepts(c.server.Network, k) {
		return false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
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
