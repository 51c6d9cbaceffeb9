package serve

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
)

// Thousands of visits begin and end each second, so that takes no lock that all stations share, and sets no timer.

// places returns the count that a client is one of, and its limit. That spans the node's ports.
func (c *client) places() (taken *atomic.Int64, most int) {
	s := c.server
	if c.via != nil {
		return &s.guests, guestsPerSocket * s.MaxConnections
	}
	return &s.direct, s.MaxConnections
}

// findRoom returns why a client is not admitted beside so many others, of the node and of its token, or nil.
func (c *client) findRoom(others, ofToken int64) *wire.Problem {
	s := c.server
	if _, most := c.places(); others >= int64(most) {
		return wire.Problemf(wire.Overloaded, "this node serves %d connections at once; try another", most)
	}
	if problem := s.Lapsed(c.Token); problem != nil {
		return problem
	}
	if most := connectionsFor(c.Token, s.MaxConnections); ofToken >= int64(most) {
		return wire.Problemf(wire.Overloaded, "the access token may have %d connections to one node", most)
	}
	return nil
}

// mayJoin returns why join would fail just now, or nil.
func (c *client) mayJoin() *wire.Problem {
	taken, _ := c.places()
	return c.findRoom(taken.Load(), c.held.Share.connections.Load())
}

// join counts the session as its token's until that ends, or returns why not.
func (c *client) join() *wire.Problem {
	others, ofToken := c.count(1)
	if problem := c.findRoom(others-1, ofToken-1); problem != nil {
		c.count(-1)
		return problem
	}
	c.joined = true
	c.station.watch(c)
	return nil
}

func (c *client) count(change int64) (all, ofToken int64) {
	taken, _ := c.places()
	return taken.Add(change), c.held.Share.connections.Add(change)
}

// Guests counts the clients that came through gateways.
func (s *Server) Guests() int { return int(s.guests.Load()) }

// Connections counts all the clients.
func (s *Server) Connections() int { return int(s.direct.Load() + s.guests.Load()) }

// A lookout is when a station next reviews its clients' tokens.
type lookout struct {
	issuers map[*format.Tenure]func() bool // each stops the wait for that one's end
	expiry  format.Expiry                  // the earliest, or 0
	timer   *time.Timer
}

// keepLookout must come before the station runs, and stop after that.
func (st *station) keepLookout() (stop func()) {
	k := &st.lookout
	k.issuers = map[*format.Tenure]func() bool{}
	k.timer = time.AfterFunc(math.MaxInt64, func() { st.Post(func() { st.review() }) })
	return func() {
		k.timer.Stop()
		for _, stop := range k.issuers {
			stop()
		}
	}
}

// watch has the station review its clients once this one's token may have ended.
func (st *station) watch(c *client) {
	k := &st.lookout
	if issuer := c.Issuer; k.issuers[issuer] == nil {
		k.issuers[issuer] = context.AfterFunc(issuer.Lasts, func() {
			st.Post(func() {
				delete(k.issuers, issuer)
				st.review()
			})
		})
	}
	if expires := c.Token.Expires; expires != 0 && (k.expiry == 0 || expires < k.expiry) {
		k.expiry = expires
		k.timer.Reset(time.Until(expires.Time()))
	}
}

// review expels the clients whose tokens have ended, and counts them.
func (st *station) review() (expelled int) {
	st.lookout.expiry = 0
	for _, c := range st.clients {
		if !c.joined || c.expelled {
			continue
		}
		why := st.server.Lapsed(c.Token)
		if why == nil && c.Issuer.Lasts.Err() != nil {
			why = wire.Problemf(wire.Denied, "%v", format.ErrTokenLapsed)
		}
		if why == nil {
			st.watch(c)
		} else {
			c.Expel(why)
			expelled++
		}
	}
	return expelled
}
