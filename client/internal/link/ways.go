package link

import (
	"errors"
	"time"
)

// A way is how a client reaches a node. Each costs the node more than the one before it, and passes more networks.
type way int32

const (
	overUDP way = iota
	overTCP
	overTLS
)

// silentWay is how much longer than its first step a sealed visit may hear nothing, before the next way is tried.
// A proxy or a firewall may let a connection begin, and then drop what is no TLS, or is too large.
// It outlasts the resending of a lost packet, and a starting node's hold on a hello.
const silentWay = 1500 * time.Millisecond

var errSilentWay = errors.New("it took the connection, and then said nothing")

// leave has the client's later dials take neither this way nor an earlier one.
func (p *Pool) leave(w way) {
	for first := p.firstWay.Load(); first <= int32(w); first = p.firstWay.Load() {
		p.firstWay.CompareAndSwap(first, int32(w)+1)
	}
}

// firstWay returns the way that a dial begins with.
func (c *conn) firstWay() way {
	if c.pool.doors == nil || !c.state.Visit {
		return overTLS
	}
	return way(c.pool.firstWay.Load())
}

// watchPing leaves an open visit's way if nothing follows a ping. The pool replaces such a connection by itself.
func (c *conn) watchPing() {
	v, line := c.visit, c.line
	if v == nil {
		return
	}
	heard := line.heard.Load()
	time.AfterFunc(v.patience, func() {
		if line.heard.Load() == heard {
			c.pool.leave(v.way())
		}
	})
}
