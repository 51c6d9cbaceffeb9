package pool

import (
	"slices"
	"time"
)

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

// Expect tells a new pool how long such a wait usually is. On a long line,
// it then dials no second operator for what is only usual.
func (p *Pool) Expect(usual time.Duration) { p.usualWait = usual }

// headStart is how long a newcomer waits for either step, given the round trip of the first if that is known.
func (p *Pool) headStart(roundTrip time.Duration) time.Duration {
	return max(newcomerGrace, 3*roundTrip, min(2*p.usualWait, longestHeadStart))
}

// reportFirstSign tells the Diary only what the line may have caused. A busy process or a lagging node
// would have a later visit, perhaps days later, wait as long for an operator that is lost.
func (c *Conn) reportFirstSign() {
	if p := c.pool; p.Diary != nil && c.usual < ailing {
		p.Diary.Timed(c.seenWait)
	}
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
