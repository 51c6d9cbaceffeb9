package pool

import (
	"math/bits"
	"slices"
	"time"

	"noterelay.example/noterelay/internal/clientcore/retry"
	"noterelay.example/noterelay/internal/format/wire"
)

// A node tells a visitor that it is crowded, but a full link tells nobody. So a wallet takes more silence than
// lost operators explain for "busy", and both earn the same pauses between its dials. They begin short, since only
// one node may be crowded, and grow steeply, so that a visit which fails costs little. See journal/storm.md.
const (
	firstCrowdPause   = 100 * time.Millisecond
	crowdPauseGrowth  = 6
	longestCrowdPause = 10 * time.Second

	// dialLasts is how long a dial is left open at the least. Its driver may turn from UDP to TCP only after a second.
	dialLasts = 2 * time.Second
)

// A crowd is what a pool knows of its dials, since an operator last served it.
type crowd struct {
	dials       int
	wereLost    int // operators, by the Diary
	dialled     set // in this round of the operators
	everDialled set
	excused     set // have said why they cannot serve
	passedOver  set // their doors were catching up
	crowdPause  time.Duration
	dialAfter   time.Time
}

// rationsDials reports whether the client is one of the very many that dial for each call.
func (p *Pool) rationsDials() bool { return p.Diary != nil && !p.Bulk && p.visiting() }

// unexplained counts the dials that came to nothing or are under way, beyond those that lost operators could cost.
func (p *Pool) unexplained() int { return p.dials - bits.OnesCount32(uint32(p.excused)) - p.minority() }

// countDial precedes a dial. One that should succeed, unless the way is crowded, starts a pause.
func (o *operator) countDial() {
	p := o.pool
	if !p.rationsDials() {
		return
	}
	if p.dialled.has(o.number) {
		p.dialled = 0
	}
	p.dials++
	p.dialled |= 1 << o.number
	p.everDialled |= 1 << o.number
	if p.unexplained() > 1 { // the system would go on repeating the first packets of the earlier dials
		for _, other := range p.operators {
			if c := other.dialing; c != nil && c.roundTrip == 0 && c.hangs() && p.since(c.began) >= dialLasts {
				c.Closed(errSilent)
			}
		}
	}
	if p.unexplained() > 0 {
		p.crowdPause = max(p.crowdPause, firstCrowdPause)
		p.pauseDials(p.longestSilentPause())
	}
}

// longestSilentPause lets a call try every operator in about half of its time, since just one may be in reach.
func (p *Pool) longestSilentPause() time.Duration {
	if p.dialledAll() {
		return longestCrowdPause
	}
	return p.Timeout / time.Duration(4*max(p.Network.Majority()-1, 1))
}

// recallSilence has a visit go on with the pauses of the last, if that met more silence than lost operators explain.
func (p *Pool) recallSilence() {
	p.wereLost++
	if p.wereLost > p.minority() {
		p.dials = max(p.dials, p.minority())
	}
}

// pauseDials leaves a call time for a few dials, however long the trouble has lasted.
func (p *Pool) pauseDials(longest time.Duration) {
	p.crowdPause = max(min(crowdPauseGrowth*p.crowdPause, longest, longestCrowdPause, p.Timeout/3), firstCrowdPause)
	p.dialAfter = p.Now.Add(p.jitter(p.crowdPause))
}

// hadItsTurn reports whether another operator should be dialled first, so that a lost one does not use up the ration.
func (o *operator) hadItsTurn() bool {
	p := o.pool
	untried := func(other *operator) bool {
		return !p.dialled.has(other.number) && other.conn == nil && other.dialing == nil
	}
	return p.dialled.has(o.number) && p.rationsDials() && slices.ContainsFunc(p.operators, untried)
}

// setBack starts the next pause. Setbacks that come together count once.
func (p *Pool) setBack() {
	if !p.Now.Before(p.dialAfter) {
		p.pauseDials(longestCrowdPause)
	}
}

// resting reports whether the pauses have grown too long for a customer to wait through.
func (p *Pool) resting() bool { return p.crowdPause > time.Second && p.Now.Before(p.dialAfter) }

// putOff follows an operator's refusal, and returns when a wallet may ask again.
func (r *retrier) putOff(o *operator, why wire.Reason) (until time.Time) {
	p := r.pool
	switch {
	case !p.rationsDials(), why == wire.Behind:
		return until
	case why == wire.Overloaded && r.awaited && p.since(r.began) < retry.BusyLimit:
		return until
	case o.isUnable() && !p.excused.has(o.number): // perhaps only one other can serve, so each is asked at once
		p.excused |= 1 << o.number
		p.endPauseIfExplained()
		return until
	}
	p.setBack()
	return p.dialAfter
}

func (p *Pool) endPauseIfExplained() {
	if p.unexplained() == 0 {
		p.crowdPause, p.dialAfter = 0, time.Time{}
	}
}

var errCatchingUp = wire.Problemf(wire.NotReady, "this operator is catching up")

// PassOver says that a door is catching up, and reports whether that has ended the dial. Nothing proves it, and such a
// node may serve all the same. So it gets its visit once every operator has been dialled.
func (c *Conn) PassOver() bool {
	p, o := c.pool, c.owner
	if c.closed || !p.rationsDials() || p.dialledAll() || p.passedOver.has(o.number) {
		return false
	}
	p.passedOver |= 1 << o.number
	p.dials-- // the operator keeps its excuse, for the visit that it may yet decline
	p.endPauseIfExplained()
	c.Closed(errCatchingUp)
	o.failures = 0 // it runs, so its next dial is worth waiting for
	o.shun(time.Second)
	return true
}

func (p *Pool) dialledAll() bool { return bits.OnesCount32(uint32(p.everDialled)) == len(p.operators) }

// TurnedAway says that a node has no room for the connection. Its requests are in doubt unless they are declined.
func (c *Conn) TurnedAway(why *wire.Problem, declined bool) {
	if c.closed {
		return
	}
	p, o := c.pool, c.owner
	p.setBack()
	p.excused |= 1 << o.number
	c.close(why, declined)
	o.overloadedAt = p.Now
	o.failures = 0 // it runs, so its next dial is worth waiting for
	o.reportLost(false)
	o.shunned = p.dialAfter.Add(retry.BusyLimit)
}

// crowdedOut reports whether a request is an order that should not wait for the next dial.
func (r *retrier) crowdedOut() bool {
	hopeful := func(o *operator) bool { return o.dialing != nil && !o.dialing.hangs() }
	return r.awaited && r.pool.resting() && !slices.ContainsFunc(r.pool.operators, hopeful)
}

// busyElsewhere reports whether the attempt is an order's, and another operator has been overloaded since that began.
func (a *Attempt) busyElsewhere() bool {
	overloaded := func(o *operator) bool { return o.number != a.Operator && !o.overloadedAt.Before(a.began) }
	return a.awaited && slices.ContainsFunc(a.conn.pool.operators, overloaded)
}
