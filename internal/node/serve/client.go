package serve

import (
	"sync/atomic"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/node/admit"
	"noterelay.example/noterelay/internal/transport"
)

// A client is one connection with a valid token. It is a transport.Handler.
type client struct {
	server    *Server
	station   *station
	id        uint64
	conn      *transport.Conn
	token     *format.Token
	share     *share
	challenge format.Challenge
	expelled  atomic.Bool
	affinity  affinity

	// Only its station touches the rest.
	first    wire.Requests // that showed the key of a bound token
	attached bool          // the station serves it
	keys     map[format.Credential]bool
	suspect  bool // it has failed a check, and could spoil every batch of signatures
	replies  []wire.Reply
	owed     owed
	unread   int64 // bytes of its replies, as last tallied
	tab      admit.Tab
	granted  *wire.Grant // last; nil unless it has asked for them

	place    place       // in the room for large frames
	deadline *time.Timer // for the large frame that it sends, or for reading its replies

	following bool // it has asked to be told of handovers
	told      int  // and has been told of this many
}

func (s *Server) serveClient(conn *transport.Conn, token *format.Token, challenge format.Challenge, issuer *format.Tenure) {
	c := &client{server: s, conn: conn, token: token, challenge: challenge}
	if problem := c.serve(issuer); problem != nil {
		dismiss(conn, problem)
	}
}

// welcome must be sent before any request is taken. A client that is dismissed without it knows that none was.
func (c *client) welcome() wire.Reply { return wire.Reply{Body: &wire.Welcome{Challenge: c.challenge}} }

// serve returns why the client is not admitted, or nil once its connection has ended.
func (c *client) serve(issuer *format.Tenure) (problem *wire.Problem) {
	if c.token.Bound() {
		c.first, problem = c.meetHolder()
	}
	if problem == nil {
		problem = c.server.add(c)
	}
	if problem != nil {
		return problem
	}
	defer c.server.remove(c.id)
	defer c.expelWhenLapsed(issuer)()
	if c.token.Expires != 0 {
		defer time.AfterFunc(time.Until(c.token.Expires.Time()), func() { c.expel(expiredProblem()) }).Stop()
	}
	c.conn.SetReadLimit(wire.MaxFrame)
	_ = c.station.Serve(c.conn, c) // clients come and go
	return nil
}

// Begin implements transport.Handler.
func (c *client) Begin() {
	c.station.clients[c.id], c.attached = c, true
	c.place = place{tenant: &c.share.tenant, evict: c.close}
	if c.expelled.Load() {
		c.write()
		return
	}
	if !c.token.Bound() { // it leaves with the answers to what came behind the hello
		c.queue(c.welcome())
	}
	c.takeAll(c.first)
	c.first = nil
}

// End implements transport.Handler.
func (c *client) End() {
	delete(c.station.clients, c.id)
	c.attached = false
	c.tally(0)
	c.releaseRoom()
}

func (c *client) close() { _ = c.conn.Close() }

// Drained implements transport.Handler.
func (c *client) Drained() { c.tally(0) }

// Refuse implements transport.Handler.
func (c *client) Refuse(tooLarge error) {
	c.releaseRoom()
	c.expel(wire.Problemf(wire.Invalid, "%v", tooLarge))
}

// Take implements transport.Handler.
func (c *client) Take(frame []byte) {
	c.releaseRoom()
	c.share.reading.spend(c.station.clock(), len(frame)+requestBytes)
	if c.expelled.Load() {
		return // it has been told why, and is about to be closed
	}
	st := c.station
	// The node may hold one small note for long, and its token has not paid for the rest of the frame.
	if err := st.decoder.DecodeCopy(frame, &st.requests); err != nil {
		c.expel(wire.Problemf(wire.Invalid, "a request is malformed or past a limit: %v", err))
		return
	}
	c.takeAll(st.requests)
}

func (c *client) takeAll(requests wire.Requests) {
	c.share.reading.spend(c.station.clock(), len(requests)*requestBytes)
	c.expect(requests)
	for i := range requests {
		if follow, ok := requests[i].Body.(*wire.Follow); ok {
			c.follow(requests[i].ID, follow)
		} else if problem := c.take(&requests[i]); problem != nil {
			c.decline(&requests[i], problem)
		}
	}
}
