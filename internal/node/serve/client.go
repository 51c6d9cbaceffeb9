package serve

import (
	"context"
	"crypto/rand"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/node/meter"
	"noterelay.example/noterelay/internal/transport"
)

const smallFrame = 16 << 10 // needs no share of the room for frames

// A client is one connection with a valid token.
type client struct {
	server    *Server
	id        uint64
	conn      *transport.Conn
	version   uint8 // of the protocol
	token     *format.Token
	share     *share
	challenge format.Challenge
	gone      atomic.Bool // so its waiting requests are dropped
	expelled  atomic.Bool
	affinity  affinity

	mu      sync.Mutex
	keys    map[format.Credential]bool
	replies []wire.Reply
	bytes   int64 // of the replies queued or being written
	writing bool
	open    map[uint64]time.Time   // calls other than Send that await their reply
	timed   map[uint64]meter.Write // writes whose latency is measured
	owed    int                    // notes that await their reply

	following bool // it has asked to be told of handovers
	told      int  // and has been told of this many
}

func (s *Server) serveClient(ctx context.Context, conn *transport.Conn, hello *wire.Hello, issuer *format.Tenure) {
	c := &client{server: s, conn: conn, version: hello.Version, token: hello.Token, challenge: format.Challenge{Operator: s.Self.Operator}}
	_, _ = rand.Read(c.challenge.Nonce[:]) // documented never to fail
	if problem := c.serve(ctx, issuer); problem != nil {
		dismiss(conn, problem)
	}
}

// welcome sends the challenge. If that fails, so does the next read.
func (c *client) welcome() {
	_ = c.conn.Write(codec.Encode(&wire.Replies{{Body: &wire.Welcome{Challenge: c.challenge}}}))
}

// serve returns the problem that ends the connection, if the client should hear of one.
func (c *client) serve(ctx context.Context, issuer *format.Tenure) (problem *wire.Problem) {
	var first wire.Requests
	if c.token.Bound() {
		first, problem = c.meetHolder()
	}
	if problem == nil {
		problem = c.server.add(c)
	}
	if problem != nil {
		return problem
	}
	defer c.server.remove(c.id)
	defer c.gone.Store(true)
	if c.token.Bound() {
		c.takeAll(first)
	} else {
		c.welcome()
	}
	defer c.expelWhenLapsed(issuer)()
	if c.token.Expires != 0 {
		defer time.AfterFunc(time.Until(c.token.Expires.Time()), func() { c.expel(expiredProblem()) }).Stop()
	}
	c.conn.SetReadLimit(wire.MaxFrame)
	c.conn.Serve(func() (more bool) {
		problem, more = c.serveFrame(ctx)
		return more && ctx.Err() == nil && c.awaitReader(ctx)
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
	c.takeAll(requests)
	return nil, true
}

func (c *client) takeAll(requests wire.Requests) {
	c.expect(requests)
	for i := range requests {
		if follow, ok := requests[i].Body.(*wire.Follow); ok {
			c.follow(follow)
		} else if problem := c.take(&requests[i]); problem != nil {
			c.decline(&requests[i], problem)
		}
	}
	c.server.Admit()
}

// readFrame buffers a large frame only within the token's and the node's room for them, and only for a while.
func (c *client) readFrame(ctx context.Context) (frame []byte, release func(), err error) {
	var size, held int64
	var deadline *time.Timer
	frame, err = c.conn.ReadWithin(func(bytes int) error {
		size += int64(bytes)
		if size <= smallFrame || size <= held {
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
		held = want
		if deadline == nil {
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
