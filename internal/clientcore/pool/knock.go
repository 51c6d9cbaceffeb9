package pool

import (
	"slices"
	"time"
)

// A wallet that knows a node's door sends its requests in its first packet, before the node has given any sign of life.
// That packet counts as a ping, with the grace of a newcomer's dial. Only one connection opens so: each further one
// that is frozen would hold another copy of a write, and leave it in doubt.

const (
	// rememberLost is how long a wallet's later visits pass over an operator that did not answer, or was not ready.
	rememberLost = 30 * time.Second
	// longestHeadStart bounds what a wallet learns from slow visits.
	longestHeadStart = 500 * time.Millisecond
)

// A Diary takes what a wallet's next pool should know. Its methods must not block, or call the pool.
type Diary interface {
	// Lost is told when an operator has left a dial or a ping unanswered or is not ready.
	// It is told the zero time once that answers again.
	Lost(operator int, at time.Time)
	// Timed is told the longer of the first connection's two waits: to reach the machine, and for the node's first sign.
	Timed(took time.Duration)
}

// Expect tells a new pool how long such a wait usually is. On a long line, or while the nodes are
// busy, it then dials no second operator for what is only usual.
func (p *Pool) Expect(usual time.Duration) { p.usualWait = usual }

// headStart is how long a newcomer waits for either step, given the round trip of the first if that is known.
func (p *Pool) headStart(roundTrip time.Duration) time.Duration {
	return max(newcomerGrace, 3*roundTrip, min(2*p.usualWait, longestHeadStart))
}

func (c *Conn) reportFirstSign() {
	if p := c.pool; p.Diary != nil {
		p.Diary.Timed(max(c.roundTrip, p.since(c.began)-c.roundTrip))
	}
}

// OpenUnheard is OpenEarly for a node that has not been heard at all. Greeted must follow its first sign.
func (c *Conn) OpenUnheard() bool {
	if !c.openEarly() {
		return false
	}
	c.unheard, c.asked = true, c.pool.Now
	return true
}

// Greeted says that the node has proved its key.
func (c *Conn) Greeted() {
	if c.unheard && !c.closed {
		c.fastest = c.pool.since(c.began)
		c.reportFirstSign()
		c.hear()
	}
}

// silenceLimit is how long a ping may go unanswered.
func (c *Conn) silenceLimit() time.Duration {
	if c.unheard {
		return c.pool.headStart(c.roundTrip)
	}
	return c.owner.silenceLimit()
}

// WasLost tells a new pool what an earlier one told its Diary.
func (p *Pool) WasLost(operator int, at time.Time) {
	if !slices.Contains(p.Operators, operator) {
		return
	}
	o := p.operator(operator)
	o.reportedLost = at
	if age := p.since(at); age >= 0 && age < rememberLost && o.conn == nil && o.dialing == nil {
		o.shunned = at.Add(rememberLost)
		p.recallSilence()
	}
}

// reportLost follows what makes an operator Lost, or the first answer after that.
func (o *operator) reportLost(lost bool) {
	p := o.pool
	switch {
	case p.Diary == nil:
	case lost:
		o.reportedLost = p.Now
		p.Diary.Lost(o.number, p.Now)
	case !o.reportedLost.IsZero():
		o.reportedLost = time.Time{}
		p.Diary.Lost(o.number, time.Time{})
	}
}

// forgetOldLosses follows a request that was served, and leaves the Diary no more than the latest minority.
// Otherwise the stray losses of visits that went well would add up, and later visits would take them for a crowd.
func (p *Pool) forgetOldLosses() {
	if p.Diary == nil {
		return
	}
	latestFirst := func(a, b *operator) int { return b.reportedLost.Compare(a.reportedLost) }
	kept := min(p.minority(), len(p.operators)) // a client may be limited to one operator
	for _, o := range slices.SortedStableFunc(slices.Values(p.operators), latestFirst)[kept:] {
		o.reportLost(false)
	}
}
