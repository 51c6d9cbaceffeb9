package pool

import (
	"slices"
	"time"

	"noterelay.example/noterelay/internal/clientcore/retry"
	"noterelay.example/noterelay/internal/format/wire"
)

// A visitor that a node turns away dials one other operator soon, since only that node may be crowded.
// Each further refusal makes an overload of all likelier, so the pauses grow steeply. See journal/surge.md.
const (
	firstCrowdPause   = 100 * time.Millisecond
	crowdPauseGrowth  = 6
	longestCrowdPause = 3 * time.Second
)

// A crowd is what a pool knows of the nodes that have had no room for its connections, since one last served it.
type crowd struct {
	crowdPause time.Duration
	dialAfter  time.Time
}

// TurnedAway says that a node has no room for the connection. Its requests are in doubt unless they are declined.
func (c *Conn) TurnedAway(why *wire.Problem, declined bool) {
	if c.closed {
		return
	}
	p, o := c.pool, c.owner
	if !p.Now.Before(p.dialAfter) { // dials that were under way together count once
		p.crowdPause = min(max(crowdPauseGrowth*p.crowdPause, firstCrowdPause), longestCrowdPause)
		p.dialAfter = p.Now.Add(p.jitter(p.crowdPause))
	}
	c.close(why, declined)
	o.overloadedAt = p.Now
	o.failures = 0 // it runs, so its next dial is worth waiting for
	o.reportLost(false)
	o.shunned = p.dialAfter.Add(longestCrowdPause)
}

// crowdedOut reports whether a request is an order that should not wait for the next dial.
func (r *retrier) crowdedOut() bool {
	return r.awaited && r.pool.dialAfter.Sub(r.began) >= retry.BusyLimit
}

// busyElsewhere reports whether the attempt is an order's, and another operator has been overloaded since that began.
func (a *Attempt) busyElsewhere() bool {
	overloaded := func(o *operator) bool { return o.number != a.Operator && !o.overloadedAt.Before(a.began) }
	return a.awaited && slices.ContainsFunc(a.conn.pool.operators, overloaded)
}
