package pool

import (
	"slices"
	"time"
)

// A wallet that knows a node's door sends its requests in its first packet, before the node has given any sign of life.
// That packet counts as a ping, with the grace of a newcomer's dial. Only one connection opens so: each further one
// that is frozen would hold another copy of a write, and leave it in doubt.

// rememberLost is how long a wallet's later visits pass over an operator that did not answer.
const rememberLost = 30 * time.Second

// OpenUnheard is OpenEarly for a node that has not been heard at all. Greeted must follow its first sign.
func (c *Conn) OpenUnheard() bool {
	if !c.OpenEarly() {
		return false
	}
	c.unheard, c.asked = true, c.pool.Now
	return true
}

// Greeted says that the node has proved its key.
func (c *Conn) Greeted() {
	if c.unheard && !c.closed {
		c.fastest = c.pool.since(c.began)
		c.hear()
	}
}

// silenceLimit is how long a ping may go unanswered.
func (c *Conn) silenceLimit() time.Duration {
	if c.unheard {
		return max(newcomerGrace, 3*c.roundTrip)
	}
	return c.owner.silenceLimit()
}

// WasLost tells a new pool what OnLost told an earlier one.
func (p *Pool) WasLost(operator int, at time.Time) {
	if !slices.Contains(p.Operators, operator) {
		return
	}
	o := p.operator(operator)
	o.reportedLost = true
	if age := p.since(at); age >= 0 && age < rememberLost && o.conn == nil && o.dialing == nil {
		o.shunned = at.Add(rememberLost)
	}
}

// reportLost follows a dial or a ping that went unanswered, or the first answer after that.
func (o *operator) reportLost(lost bool) {
	p := o.pool
	switch {
	case p.OnLost == nil:
	case lost:
		p.OnLost(o.number, p.Now)
	case o.reportedLost:
		p.OnLost(o.number, time.Time{})
	}
	o.reportedLost = lost
}
