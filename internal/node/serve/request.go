package serve

import (
	"context"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/node/front"
)

// take answers a request or offers it for admission, or returns why not.
func (c *client) take(r *wire.Request) *wire.Problem {
	c.steer(r)
	if c.server.Stopping() {
		return wire.Problemf(wire.NotReady, "this node is stopping")
	}
	if c.via != nil && c.via.leaving {
		return wire.Problemf(wire.NotReady, "this gateway is stopping")
	}
	_, ping := r.Body.(*wire.Ping)
	var stuck int
	if ping {
		var pong *wire.Pong
		pong, stuck = c.server.Loops.Pong()
		if pong != nil {
			c.reply(wire.Reply{ID: r.ID, Body: pong})
			return nil
		}
	}
	status := asksStatus(r)
	if problem := c.server.Unsure(); problem != nil && !ping && !status {
		return problem
	}
	if c.expelled { // it may have been just now, by the last list that the node waited for
		return wire.Problemf(wire.NotReady, "this connection is ending")
	}
	if _, send := r.Body.(*wire.Send); !send && !c.open(r.ID) {
		return wire.Problemf(wire.Overloaded, "a connection may have %d requests open, each with its own id", wire.MaxOpen)
	}
	if ping { // its answer will show that the disk moves again
		batch := &c.station.intakes[stuck].Batch
		batch.Calls = append(batch.Calls, c.callOf(r))
	} else {
		c.station.offer(c, r)
	}
	return nil
}

func (c *client) decline(r *wire.Request, problem *wire.Problem) {
	if send, ok := r.Body.(*wire.Send); ok {
		problem = problem.About(send.Notes)
	}
	c.reply(wire.Reply{ID: r.ID, Body: problem})
}

// Every node does work for each desk of a transition's account. A transition's own unit pays for a treasury of the usual width.
const (
	freeDesks = 128
	unitDesks = 16
)

// units returns what a request takes of its token's rate.
func units(body codec.Value) int {
	switch m := body.(type) {
	case *wire.Send:
		return max(len(m.Notes), format.SizeOf(m.Notes)/front.UnitBytes)
	case *wire.Submit:
		return max(1+len(m.Transition.Outputs), m.Transition.Adds()/front.UnitBytes, m.Transition.MostApprovals(), 1+(len(m.Transition.Marks)-freeDesks)/unitDesks)
	case *wire.Close:
		return max(1, m.Account.Size()/front.UnitBytes)
	case *wire.ReadRoot:
		return max(1, m.Account.Size()/front.UnitBytes)
	}
	return 1
}

// charge takes an admitted request from the token's rate.
func (c *client) charge(r *wire.Request) *wire.Problem {
	if !c.held.Share.allow(c.station.Now, units(r.Body)) {
		return wire.Problemf(wire.RateLimited, "the access token allows %d notes or requests a second, of up to %d KiB each", c.Token.Rate, front.UnitBytes>>10)
	}
	return nil
}

// check makes the costly checks.
func (c *client) check(r *wire.Request) *wire.Problem {
	if r.Key != nil && !c.Holds(c.server.Network, r.Key) {
		return wire.Problemf(wire.Denied, "the credential does not answer this connection's challenge")
	}
	if err := wire.Check(c.server.Network, r.Body); err != nil {
		return wire.Refusal(err)
	}
	return nil
}

func asksStatus(r *wire.Request) bool {
	_, status := r.Body.(*wire.Status)
	return status
}

func (c *client) answerStatus(ctx context.Context, r wire.Request) {
	health := c.server.Health(ctx)
	c.tell(wire.Reply{ID: r.ID, Body: &health})
}

func (c *client) callOf(r *wire.Request) wire.Call {
	call := wire.Call{Conn: c.id, ID: r.ID, Sender: c.Token.ID, Origin: c.Token.Origin(), Body: r.Body}
	if r.Key != nil {
		call.Key = &r.Key.Address
		if r.Key.Custody.Generation > 0 {
			call.Custody = &r.Key.Custody
		}
	}
	return call
}
