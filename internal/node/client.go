package node

import (
	"context"
	"crypto/rand"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"noterelay.example/noterelay/internal/codec"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/transport"
	"noterelay.example/noterelay/internal/web"
	"noterelay.example/noterelay/internal/wire"
)

const (
	smallFrame = 16 << 10 // needs no share of the room for frames
	callBytes  = 512      // what a call counts for, besides its notes
	maxKeys    = 64       // whose credentials a connection remembers
)

// A client is one connection with a valid token.
type client struct {
	*node
	id        uint64
	conn      *transport.Conn
	token     *format.Token
	share     *share
	challenge format.Challenge
	keys      map[format.Credential]bool
	expelled  atomic.Bool
	course    course

	mu      sync.Mutex
	replies []wire.Reply
	bytes   int64 // of the replies queued or being written
	writing bool
	open    map[uint64]time.Time // calls other than Send that await their reply
	timed   map[uint64]time.Time // writes whose latency is measured
	owed    int                  // notes that await their reply
}

func (n *node) serveClient(ctx context.Context, conn *transport.Conn, token *format.Token) {
	c := &client{node: n, conn: conn, token: token, challenge: format.Challenge{Operator: n.self.Operator}}
	_, _ = rand.Read(c.challenge.Nonce[:]) // documented never to fail
	problem := n.clients.add(c)
	if problem == nil {
		problem = c.serve(ctx)
		n.clients.remove(c.id)
	}
	if problem != nil {
		dismiss(conn, problem)
	}
}

func (c *client) serve(ctx context.Context) (problem *wire.Problem) {
	if c.conn.Write(codec.Encode(&wire.Replies{{Body: &wire.Welcome{Challenge: c.challenge}}})) != nil {
		return nil
	}
	c.conn.SetReadLimit(wire.MaxFrame)
	c.conn.Serve(func() (more bool) {
		problem, more = c.serveFrame(ctx)
		return more && ctx.Err() == nil
	})
	return problem
}

func (c *client) serveFrame(ctx context.Context) (problem *wire.Problem, more bool) {
	frame, release, err := c.readFrame(ctx)
	defer release()
	if errors.Is(err, transport.ErrTooLarge) {
		return wire.Problemf(wire.Invalid, "%v", err), false
	} else if err != nil {
		return nil, false
	}
	var requests wire.Requests
	if err := codec.Decode(frame, &requests); err != nil {
		return wire.Problemf(wire.Invalid, "a request is malformed or past a limit: %v", err), false
	}
	if c.expelled.Load() {
		return nil, true // it has been told why, and is about to be closed
	}
	c.expect(requests)
	for i := range requests {
		if problem := c.take(ctx, &requests[i]); problem != nil {
			if send, ok := requests[i].Body.(*wire.Send); ok {
				problem = problem.About(send.Notes)
			}
			c.reply(wire.Reply{ID: requests[i].ID, Body: problem})
		}
	}
	return nil, true
}

// readFrame buffers a large frame only within the token's and the node's room for them, and only for a while.
func (c *client) readFrame(ctx context.Context) (frame []byte, release func(), err error) {
	var size, held int64
	var deadline *time.Timer
	frame, err = c.conn.ReadWithin(func(bytes int) error {
		if size += int64(bytes); size <= smallFrame || size <= held {
			return nil
		}
		c.conn.StepAside()
		want := size
		if size > int64(bytes) { // it comes in parts, and waiting for more while holding some could deadlock
			c.releaseRoom(held)
			held, want = 0, wire.MaxFrame
		}
		if err := c.acquireRoom(ctx, want); err != nil {
			return err
		}
		if held = want; deadline == nil {
			deadline = time.AfterFunc(patience, func() { _ = c.conn.Close() })
		}
		return nil
	})
	if deadline != nil {
		deadline.Stop()
	}
	if held == 0 {
		return frame, func() {}, err
	}
	return frame, func() { c.releaseRoom(held) }, err
}

// take passes a request to the loop, or returns why not.
func (c *client) take(ctx context.Context, r *wire.Request) *wire.Problem {
	if c.steer(r) {
		return nil
	}
	in, q, cost := input{call: wire.Call{Conn: c.id, ID: r.ID, Sender: c.token.ID, Body: r.Body}, bytes: callBytes}, &c.inbox.calls, 1
	send, isSend := r.Body.(*wire.Send)
	if isSend {
		q, cost, in.bytes = &c.inbox.sends, len(send.Notes), min(int64(format.SizeOf(send.Notes)), sendRoom)
		cost = max(cost, int(in.bytes)/unitBytes)
	} else if submit, ok := r.Body.(*wire.Submit); ok {
		cost, in.bytes = max(1+len(submit.Transition.Outputs), submit.Transition.Adds()/unitBytes), int64(submit.Transition.Size())
	} else if read, ok := r.Body.(*wire.ReadRoot); ok {
		cost = max(cost, read.Account.Size()/unitBytes)
	}
	if c.stopping.Load() {
		return wire.Problemf(wire.NotReady, "this node is stopping")
	}
	if _, ping := r.Body.(*wire.Ping); ping {
		if pong := c.pulse.pong(); pong != nil {
			c.reply(wire.Reply{ID: r.ID, Body: pong})
			return nil
		}
	} else if !c.share.allow(cost) {
		return wire.Problemf(wire.RateLimited, "the access token allows %d notes or requests a second, of up to %d KiB each", c.token.Rate, unitBytes>>10)
	}
	if r.Key != nil {
		if in.call.Key = &r.Key.Address; !c.holds(r.Key) {
			return wire.Problemf(wire.Denied, "the credential does not answer this connection's challenge")
		}
	}
	if err := wire.Check(c.Network, r.Body); err != nil {
		return wire.Problemf(wire.Invalid, "%v", err)
	}
	if !isSend && !c.begin(r.ID) {
		return wire.Problemf(wire.Overloaded, "a connection may have %d requests open, each with its own id", wire.MaxOpen)
	}
	if _, status := r.Body.(*wire.Status); status {
		c.conn.StepAside()
		health := c.operatorReport(ctx).Health
		health.Deepest = web.Blur(health.Deepest)
		c.reply(wire.Reply{ID: r.ID, Body: &health})
		return nil
	}
	if !c.inbox.offer(q, in) {
		c.conn.StepAside()
		c.inbox.push(ctx, q, in)
	}
	return nil
}

func (c *client) holds(k *format.Credential) bool {
	if c.keys[*k] {
		return true
	}
	if !c.challenge.Accepts(c.Network, k) {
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
