package pool

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"noterelay.example/noterelay/internal/clientcore/retry"
)

// usualSockets is one in use, and a spare.
const usualSockets = 2

var errEvicted = errors.New("it did not answer, and its socket was needed for another operator")

// mostSockets bounds the connections and dials. Among a minority and one more operators,
// some one is up. A process with many clients may allow each fewer.
func (p *Pool) mostSockets() int {
	enough := max(p.minority()+1, 2) // even one operator's connection may need a replacement
	// All may be at frozen proxies, or be about to turn from UDP to TCP, so the rest are tried beside them.
	if p.manyHandshakesLast(replaceAfter) || p.unexplained() > 0 {
		enough = max(enough, len(p.operators))
	}
	return min(enough, cmp.Or(p.Sockets, enough))
}

// hasFreeSocket reports whether a dial can start without closing anything that is of use.
func (p *Pool) hasFreeSocket() bool { return len(p.conns) < p.mostSockets() || p.leastUseful() != nil }

// freeSocket makes room for a dial, and reports whether it could. Sockets run beside the pool,
// so one that hasFreeSocket has just found hanging may have come to life.
func (p *Pool) freeSocket() bool {
	if len(p.conns) < p.mostSockets() {
		return true
	}
	c := p.leastUseful()
	if c == nil {
		return false
	}
	if c.cutOff() || c.idleAndUnwelcome() {
		c.Closed(errUnused)
	} else {
		c.owner.shun(deadTime) // the others get their turns first
		c.Closed(errEvicted)
	}
	p.evicted++
	return true
}

// leastUseful returns the oldest socket that may be closed, or nil. One that owes answers
// and is alive never may: a write that it would have declined would be left in doubt.
func (p *Pool) leastUseful() *Conn {
	for _, useless := range []func(*Conn) bool{(*Conn).cutOff, (*Conn).hangsInVain, (*Conn).idleAndUnwelcome, (*Conn).dead} {
		for _, c := range p.conns {
			if useless(c) {
				return c
			}
		}
	}
	return nil
}

// cutOff reports whether a search may take this socket even before a dial that hangs. It leaves the client one live connection.
func (c *Conn) cutOff() bool {
	p, o := c.pool, c.owner
	another := func(other *operator) bool { return other != o && other.up() }
	return p.searching() && o.conn == c && o.isUnable() && c.idle() && slices.ContainsFunc(p.operators, another)
}

func (c *Conn) hangs() bool {
	if c.owner.dialing != c {
		return false
	}
	waited := c.waited()
	c.seenWait = max(c.seenWait, waited-c.roundTrip)
	return waited >= c.grace()
}

// hangsInVain reports a dial that another could do better than. Once dials have reached more operators than may be down,
// one of them is most likely only slow. To close any might waste its place in that node's queue, and the node's work.
func (c *Conn) hangsInVain() bool {
	return c.hangs() && (!c.pool.manyHandshakesLast(0) || c.pool.manyHandshakesLast(replaceAfter))
}

// manyHandshakesLast reports whether dials that began this long ago have reached more operators than may be down.
func (p *Pool) manyHandshakesLast(d time.Duration) bool {
	count := 0
	for _, c := range p.conns {
		if c.owner.dialing == c && c.roundTrip != 0 && p.since(c.began) >= d {
			count++
		}
	}
	return count > p.minority()
}

// waited returns how long a dial has taken. A newcomer does not count what its own process took.
func (c *Conn) waited() time.Duration {
	p := c.pool
	if p.opened {
		return p.since(c.began)
	}
	return min(p.since(c.began)-c.roundTrip, p.since(c.socket.Held())) + c.roundTrip
}

// idleAndUnwelcome gives way to one dial at a time, or dials of operators that are down would push out those that are up.
func (c *Conn) idleAndUnwelcome() bool {
	dialing := slices.ContainsFunc(c.pool.operators, func(o *operator) bool { return o.dialing != nil })
	return c.owner.conn == c && c.idle() && !c.silent() && !c.owner.welcome() && !dialing
}

// idle reports whether nothing would be lost with the connection. An operator that cannot serve may still hold a long poll for seconds.
func (c *Conn) idle() bool {
	return len(c.open) == 0 || c.owner.isUnable() && !c.owesWrites()
}

// dead allows for the line that a connection has shown. Behind a proxy, which accepts a dial at once, a client
// would otherwise close each connection of a long line just before its answers came.
func (c *Conn) dead() bool { return c.deadFor(min(2*c.fastest, retry.MaxPatience)) }

// unanswering reports whether a socket only waits for its operator to come back.
func (c *Conn) unanswering() bool { return c.hangs() || c.silent() }

// awaitsSpare reports whether such a socket has the spare's place. When operators freeze, all their
// clients would otherwise hold one socket more, just as the others take on the load.
func (p *Pool) awaitsSpare() bool {
	return len(p.conns) >= usualSockets && slices.ContainsFunc(p.conns, (*Conn).unanswering)
}

// dropMute closes such a socket if it is beyond the spare, another serves, and no write awaits its answer.
func (p *Pool) dropMute() {
	if len(p.conns) <= usualSockets || p.searching() || !slices.ContainsFunc(p.operators, (*operator).ready) {
		return
	}
	if i := slices.IndexFunc(p.conns, func(c *Conn) bool { return c.unanswering() && !c.owesWrites() }); i >= 0 {
		p.conns[i].Closed(errSilent)
	}
}

func (c *Conn) owesWrites() bool { return c.load[notesClass]+c.load[chainClass] > 0 }

// dropSurplus ends a race of dials, once one has won. It keeps one spare, which is a connection if there is one.
func (p *Pool) dropSurplus(winner *Conn) {
	var others []*Conn
	for _, o := range p.operators {
		if c := o.conn; c != nil && c != winner && !c.silent() && o.welcome() {
			others = append(others, c)
		}
	}
	for _, o := range p.operators {
		if o.conn == nil && o.dialing != nil && o.failures == 0 {
			others = append(others, o.dialing)
		}
	}
	for i, c := range others {
		if i > 0 && len(c.open) == 0 {
			c.Closed(errUnused)
		}
	}
}

// grace is how long a dial may take before another starts beside it, or in its place.
func (c *Conn) grace() time.Duration {
	p, grace, hung := c.pool, reachGrace, c.hungBefore
	switch {
	case !p.opened: // a newcomer waits for no welcome, and may have met only operators that are down
		grace, hung = p.headStart(c.roundTrip), hung-max(p.minority()-1, 0)
	case c.roundTrip != 0:
		grace = max(handshakeGrace, 6*c.roundTrip)
	}
	grace = max(grace, p.quickest()*2/3)
	// Each earlier dial that hung makes it longer. Otherwise one slow handshake would set off four more, and on a slow line none would end.
	for range min(hung, 5) {
		grace *= 3
	}
	return grace
}
