package pool

import (
	"slices"
	"time"

	"noterelay.example/noterelay/internal/clientcore/retry"
	"noterelay.example/noterelay/internal/format/wire"
)

const (
	heardWithin = 500 * time.Millisecond // an operator heard this recently needs no ping

	// A dial has this long before the next operator is dialled as well.
	reachGrace     = 80 * time.Millisecond // to reach the machine
	handshakeGrace = 25 * time.Millisecond // and once it has, at the least, for the node's welcome
	newcomerGrace  = 35 * time.Millisecond // in place of both, until the client has had a connection

	surplusDialEvery = time.Second      // for a client that has tried more operators than may be down
	busyDialEvery    = 10 * time.Second // for one that holds all its sockets, and has been told "busy"
	replaceAfter     = time.Second      // of silence, if no other operator will do

	firstTidy   = 700 * time.Millisecond
	tidyEvery   = 2 * time.Second // so a lost operator's clients replace their spares over seconds
	surplusIdle = 5 * time.Second
)

// pick returns an operator that was just heard from, outside avoid, and prefer if that one is in good standing.
// If it returns nil, it is pinging or dialling: ask again when it wakes w, or after LookEvery.
func (p *Pool) pick(prefer int, avoid set, w *Waiter) *operator {
	if p.closed {
		return nil
	}
	if p.nextTidy.IsZero() { // a client that makes one call needs no spare
		p.began, p.nextTidy = p.Now, p.Now.Add(p.jitter(firstTidy))
	} else if p.Now.After(p.nextTidy) {
		p.tidy()
	}
	o := p.choose(prefer, avoid)
	if o != nil && o.ready() {
		return o
	}
	p.await(w)
	return nil
}

// LookEvery is how soon to try again when no operator could be picked.
func (p *Pool) LookEvery() time.Duration { return max(p.quickest(), retry.MinPatience) / 4 }

// choose returns the operator to use, or to wait for. It tries the cheapest ways first.
func (p *Pool) choose(prefer int, avoid set) *operator {
	welcome := func(o *operator) bool { return !avoid.has(o.number) && o.welcome() }
	if prefer != None && welcome(p.operator(prefer)) && p.operator(prefer).rouse() {
		return p.operator(prefer)
	}
	for _, suits := range []func(*operator) bool{(*operator).ready, (*operator).answers, (*operator).rouse} {
		for _, o := range p.operators {
			if welcome(o) && suits(o) {
				return o
			}
		}
	}
	lastResorts := slices.SortedStableFunc(slices.Values(p.operators), (*operator).compareShunned)
	if o := p.search(lastResorts, avoid); o != nil {
		return o
	}
	for _, o := range lastResorts {
		if !avoid.has(o.number) && o.rouse() {
			return o
		}
	}
	p.replaceDeadLink()
	return nil
}

// searching reports whether an operator has just said that it reaches no majority. Perhaps only one other does.
// It lasts as long as that answer takes, which is what asking the same operator again would cost.
func (p *Pool) searching() bool { return p.since(p.cutOffAt) < wire.DeclineAfter }

// search returns an operator that has not said that it cannot serve, to use or to wait for while the pool is searching.
// The one that serves has all the clients, so its handshake may outlast any grace.
func (p *Pool) search(operators []*operator, avoid set) *operator {
	if !p.searching() {
		return nil
	}
	greeting := func(o *operator) bool { return o.dialing != nil && (o.dialing.roundTrip != 0 || !o.dialing.hangs()) }
	for _, suits := range []func(*operator) bool{(*operator).rouse, greeting} {
		for _, o := range operators {
			if !avoid.has(o.number) && !o.isUnable() && suits(o) {
				return o
			}
		}
	}
	return nil
}

func (o *operator) ready() bool {
	return o.conn != nil && o.pool.since(o.conn.heard) < heardWithin && !o.conn.silent()
}

// answers pings a connected operator if need be, and reports whether it may be alive.
func (o *operator) answers() bool { return o.conn != nil && o.conn.alive(heardWithin) }

// rouse pings or dials as needed, and reports whether the operator is ready or worth waiting for.
func (o *operator) rouse() bool {
	if o.conn != nil {
		return o.answers()
	}
	if o.mayDial(1) {
		o.startDial("")
	}
	return o.dialing != nil && o.failures == 0 && !o.dialing.hangs()
}

// mayDial reports whether a dial may start, after this many backoffs if the last one failed.
// Some one of a minority and one more operators is up. So a client that has tried that many
// and still finds none that will do is more likely in an overload, which handshakes would feed.
func (o *operator) mayDial(backoffs time.Duration) bool {
	p := o.pool
	switch {
	case o.dialing != nil, p.Now.Before(p.dialAfter), o.hadItsTurn(), !p.hasFreeSocket():
		return false
	case p.cutOffAt.After(p.lastDial): // that is no overload
	case p.keepsItsPlace():
		return false
	case len(p.conns)+p.evicted > p.minority() && p.since(p.lastDial) < surplusDialEvery && p.quickest() != 0:
		return false
	case len(p.conns) >= p.mostSockets() && p.since(p.lastDial) < busyDialEvery && slices.ContainsFunc(p.operators, (*operator).upAndBusy):
		return false
	}
	return p.since(o.dialEnded) > backoffs*retry.Backoff(p.random, o.failures+2)
}

// up reports whether it is connected, and has left no ping unanswered.
func (o *operator) up() bool { return o.conn != nil && !o.conn.silent() }

func (o *operator) upAndBusy() bool { return o.busyWriting() && o.up() }

// replaceDeadLink dials again the operator that has been silent longest. A firewall or a change of
// network can kill a connection and tell neither end. The old one lingers, in case it was only slow.
func (p *Pool) replaceDeadLink() {
	var oldest *Conn
	for _, o := range p.operators {
		c := o.conn
		if c != nil && c.deadFor(replaceAfter) && o.mayDial(1) && (oldest == nil || c.asked.Before(oldest.asked)) {
			oldest = c
		}
	}
	if oldest != nil {
		oldest.owner.startDial("")
	}
}

// Tidy connects a client that is about to write.
func (p *Pool) Tidy() {
	p.writes, p.stays = true, true
	p.tidy()
}

// tidy keeps the most preferred live operator connected, which is also how a client finds that one is back, and
// for a client that writes the next as a spare. It drops other connections once they are idle, and any that is dead.
func (p *Pool) tidy() {
	p.nextTidy = p.Now.Add(p.jitter(tidyEvery))
	p.dropMute()
	live, wanted := 0, 1
	if p.writes {
		wanted = min(usualSockets, p.mostSockets())
	}
	for _, o := range p.operators {
		c := o.conn
		switch {
		case c != nil && c.deadFor(deadTime):
			c.Closed(errSilent)
		case p.Bulk, p.closed, p.visiting():
		case live == wanted:
			if c != nil && len(c.open) == 0 && p.since(c.used) > surplusIdle {
				c.Closed(errUnused)
			}
		case c == nil && o.isUnable(): // its dial would take the turn of one that is yet to be asked
		case c == nil:
			if !p.awaitsSpare() && o.mayDial(16) {
				o.startDial("")
			}
			if o.failures == 0 && (o.dialing == nil && p.hasFreeSocket() || o.dialing != nil && p.since(o.dialing.began) < tidyEvery/2) {
				live++
			}
		case live == 0 && !o.isShunned() && !o.answers(), c.silent():
		default:
			live++
		}
	}
}
