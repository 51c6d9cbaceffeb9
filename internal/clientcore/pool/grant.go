package pool

import (
	"fmt"
	"slices"
	"time"

	"noterelay.example/noterelay/internal/clientcore/retry"
	"noterelay.example/noterelay/internal/format/wire"
)

// ailing is the delay from which it is worth a handshake to learn whether a further operator does better.
const ailing = 4 * retry.Noticeable

// A writer's own load follows it, and each move costs a change of term and a second copy of its pipeline. So it takes
// the delay that appears within settleFor of a move for its own, and for moveMemory moves on only from twice that.
const (
	settleFor  = 1500 * time.Millisecond
	moveMemory = 20 * time.Second
)

func tellsOfQueue(grant *wire.Grant) bool {
	return grant.Delay() >= retry.Noticeable || slices.ContainsFunc(grant.Queued[:], retry.Queued)
}

func (c *Conn) takeGrant(grant *wire.Grant) {
	p, o := c.pool, c.owner
	if o.conn != c {
		return
	}
	o.grant, c.granted = *grant, true
	if grant.Delay() < retry.Noticeable {
		o.outdoneBy = 0
	}
	if p.since(o.movedTo) < settleFor {
		o.ownDelay = max(o.ownDelay, grant.Delay())
	}
	if tellsOfQueue(grant) {
		p.queuedAt = p.Now
	}
	for class := range o.gates {
		o.gates[class].stir()
	}
	if grant.Delay() >= retry.Noticeable && len(c.open) > 0 && !o.outdone() && !o.servesAVisit() {
		o.compare()
	}
}

// compare asks how the other operators are doing. Each answer to a ping comes with a grant.
func (o *operator) compare() {
	p := o.pool
	for _, other := range p.operators {
		promising := other.answers() && other != o && !other.isShunned() && other.grant.Delay() < ailing
		if promising || other.dialing != nil && !other.dialing.hangs() {
			return
		}
	}
	if o.grant.Delay() < ailing {
		return
	}
	for _, other := range p.operators {
		if other.conn == nil && !other.isShunned() && retry.Outdone(o.grant.Delay(), other.grant.Delay()) && other.mayDial(16) {
			other.startDial("")
			return
		}
	}
}

// outdone reports whether a connected operator has told of far shorter waits than this one did.
//
// An idle connection's grant may be from before a stall that all operators share, or from before its own operator fell behind.
// So an operator that looks better is pinged first, and only its answer counts.
func (o *operator) outdone() bool {
	delay := o.grant.Delay()
	if o.pool.since(o.movedTo) < moveMemory && !retry.Outdone(delay, o.ownDelay) {
		return false
	}
	return delay >= retry.Noticeable && o.conn != nil && slices.ContainsFunc(o.pool.operators, func(other *operator) bool {
		looksBetter := other.conn != nil && other.conn.granted && !other.conn.mute && !other.isShunned() && retry.Outdone(delay, other.grant.Delay())
		if looksBetter && !o.outdoneBy.has(other.number) {
			other.conn.alive(0)
		}
		return looksBetter && o.outdoneBy.has(other.number)
	})
}

// takePong compares the grant that came with a pong with the other operators' latest.
func (o *operator) takePong(pong *wire.Pong) {
	o.doubted = !pong.Voting
	if !pong.Voting {
		o.shun(time.Second)
	}
	for _, other := range o.pool.operators {
		other.outdoneBy &^= 1 << o.number
		if pong.Voting && retry.Outdone(other.grant.Delay(), o.grant.Delay()) {
			other.outdoneBy |= 1 << o.number
		}
	}
}

// busy reports whether the operator has a queue for a class, or has lately refused one of it.
func (o *operator) busy(class class) bool {
	p, g := o.pool, &o.gates[class]
	return p.Now.Before(g.busyUntil) || o.conn != nil && p.since(o.conn.heard) < busyMemory && g.queued()
}

func (o *operator) busyWriting() bool { return o.busy(notesClass) || o.busy(chainClass) }

// errBusy says where requests wait, as far as the operator has told.
func (o *operator) errBusy() error {
	if o.conn == nil || !o.conn.granted {
		return fmt.Errorf("%w: operator %d", ErrBusy, o.number)
	}
	g := &o.grant
	queued := slices.Max(g.Queued[:])
	return fmt.Errorf("%w: at operator %d, requests wait %d ms to be admitted, %d ms for its disk and %d ms for the other operators",
		ErrBusy, o.number, queued, g.Disk, g.Peers)
}

// Waits returns how long a transition waits at an operator in all. A refusal that no grant explains counts as a long queue.
func (p *Pool) Waits(operator int) time.Duration {
	if p.Now.Before(p.waryUntil[chainClass]) {
		return ailing
	}
	grant := &p.operator(operator).grant
	return grant.Queued[chainClass].Duration() + grant.Delay()
}

// Gather returns how long an operator would have a writer let its payments gather.
func (p *Pool) Gather(operator int) time.Duration {
	return p.operator(operator).grant.Gather.Duration()
}
