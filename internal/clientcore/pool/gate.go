package pool

import (
	"slices"
	"sort"
	"time"

	"noterelay.example/noterelay/internal/clientcore/retry"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
)

// A class of requests shares a window, and a gate.
type class = wire.Class

const (
	notesClass = wire.NotesClass
	chainClass = wire.ChainClass
	readClass  = wire.ReadClass
	classes    = wire.Classes
)

func classOf(kind retry.Kind) class {
	switch kind {
	case retry.Notes, retry.Await:
		return notesClass
	case retry.Chain:
		return chainClass
	}
	return readClass
}

const dropEvery = 100 * time.Millisecond // at the most, since a request that has tried the others comes straight back

// A gate keeps one class of requests within the window that an operator has granted.
// What waited leaves in order, and notes leave together.
//
// A refusal costs a node about half as much as a save, so a client must not find out by asking whether there
// is room for each of its requests. One refusal shuts the gate for the wait that it names, to new requests too.
// An operator that cannot serve at all shuts the gate in the same way, so an outage costs few requests.
type gate struct {
	owner *operator
	class class

	shut      time.Time // when it last shut
	opens     time.Time
	streak    int       // times that it has shut since a request was served
	busySince time.Time // when it first said "busy" since then
	busyUntil time.Time // how long the last "busy" is remembered
	cause     error     // the last answer that it shut for, since a request was served
	served    time.Time
	sent      time.Time // when a request last passed

	held    []*retrier
	dropped time.Time // when they were last sent to pick again
	timer   timer
}

func saysBusy(problem *wire.Problem) bool {
	return problem.Reason == wire.Overloaded || problem.Reason == wire.RateLimited
}

func (g *gate) queued() bool { return retry.Queued(g.owner.grant.Queued[g.class]) }

// noteBusy takes the answer "busy".
func (g *gate) noteBusy(problem *wire.Problem) {
	p := g.owner.pool
	if g.busySince.IsZero() || p.Now.After(g.busyUntil) {
		g.busySince = p.Now
	}
	g.busyUntil, p.queuedAt = p.Now.Add(problem.RetryAfter()+busyMemory), p.Now
	// Every operator stores every write, so the others are most likely just as busy.
	if problem.Reason == wire.RateLimited || !g.queued() {
		p.waryUntil[g.class] = g.busyUntil
	}
}

func (p *Pool) reportBusy(key *format.Key) {
	if p.OnBusy != nil && key != nil {
		p.OnBusy(key.Address())
	}
}

// close takes an answer that turns an attempt down for the operator's own reasons.
func (g *gate) close(a *Attempt, retryAfter time.Duration, cause error) {
	p := g.owner.pool
	g.cause = cause
	if a.Sent.Before(g.shut) { // it was on its way when the gate last shut, so it is no news
		return
	}
	g.streak++
	g.shut, g.opens = p.Now, p.Now.Add(max(p.jitter(retryAfter), retry.Backoff(p.random, g.streak)))
}

func (g *gate) noteServed() {
	p := g.owner.pool
	g.streak, g.busySince, g.cause, g.served, p.queuedAt = 0, time.Time{}, nil, p.Now, p.Now
}

// busyFor returns how long the operator has been busy and served nothing.
func (g *gate) busyFor() time.Duration {
	if g.busySince.IsZero() {
		return 0
	}
	return g.owner.pool.since(g.busySince)
}

// wary reports whether the window is not to be trusted, since requests within it were refused.
func (g *gate) wary() bool {
	p := g.owner.pool
	return g.streak > 0 || p.Now.Before(p.waryUntil[g.class])
}

// room returns how much may be sent now.
func (g *gate) room() int {
	c := g.owner.conn
	switch {
	case c == nil || g.opens.After(c.pool.Now):
		return 0
	case g.class == chainClass: // each writer bounds its own pipeline, which must not hold up another's claim
		return wire.MaxOpen
	}
	return retry.Room(&g.owner.grant, g.class, c.load[g.class], g.wary())
}

// passes reports whether a request may be sent now, without overtaking one that waits.
func (g *gate) passes() bool { return len(g.held) == 0 && g.room() > 0 }

// hold keeps a request until there is room. The oldest goes first, however often it was turned down.
func (g *gate) hold(r *retrier) {
	r.heldBy = g
	if g.wary() || g.owner.busy(g.class) {
		g.owner.pool.reportBusy(r.key)
	}
	at := sort.Search(len(g.held), func(i int) bool { return g.held[i].began.After(r.began) })
	g.held = slices.Insert(g.held, at, r)
	if g.timer.place == 0 {
		g.stir()
	}
}

// stir has the gate look for room, once the pool's present call has done its work.
func (g *gate) stir() {
	if len(g.held) == 0 {
		return
	}
	if g.timer.fire == nil {
		g.timer.fire = g.release
	}
	g.owner.pool.after(0, &g.timer)
}

// release sends the requests that there is room for.
func (g *gate) release() {
	o, p := g.owner, g.owner.pool
	mayLeave := !o.welcome() && p.since(g.dropped) >= dropEvery
	if mayLeave && g.anotherIsOpen() || !o.answers() { // in this order, since the search for another may close this connection
		g.dropHeld()
		return
	}
	if g.clogged() {
		o.conn.Closed(errLate)
		return
	}
	g.sendThrough(g)
	if spare := g.overflow(); spare != nil {
		g.sendThrough(spare)
	}
	if len(g.held) == 0 {
		return
	}
	wait := heardWithin
	if g.opens.After(p.Now) {
		wait = min(wait, g.opens.Sub(p.Now))
	}
	p.after(wait, &g.timer)
}

// sendThrough sends what waits here through this gate or another, as far as that has room.
func (g *gate) sendThrough(out *gate) {
	for len(g.held) > 0 && out.room() > 0 {
		r := g.next()
		if r.done || r.expired() {
			r.wake()
			continue
		}
		for len(g.held) > 0 && (g.held[0].done || r.task.absorb(g.held[0].task, out.room())) {
			g.next()
		}
		r.send(out.owner)
		r.wake()
	}
}

// overflow returns a connected operator's gate that has room and no queue, if a bulk sender's notes have noticeably waited here.
// Operators share their clients unevenly, and all the excess would otherwise wait before the fullest.
func (g *gate) overflow() *gate {
	o, p := g.owner, g.owner.pool
	bulk := g.class == notesClass && o.conn != nil && o.conn.load[notesClass] >= batchNotes
	if !bulk || g.wary() || len(g.held) == 0 || p.since(g.held[0].began) < retry.Noticeable {
		return nil
	}
	for _, other := range p.operators {
		spare := &other.gates[notesClass]
		if other != o && other.welcome() && other.answers() && other.ready() && spare.passes() && !other.busy(notesClass) {
			return spare
		}
	}
	return nil
}

// clogged reports whether the window is taken up by requests that the node should long have answered.
func (g *gate) clogged() bool {
	c := g.owner.conn
	waited := min(c.pool.since(g.sent), c.pool.since(c.receiving))
	return c.load[g.class] > 0 && g.room() <= 0 && waited > lingerFor+c.uploadTime()
}

// anotherIsOpen reports whether what waits here could go to another operator now.
func (g *gate) anotherIsOpen() bool {
	other := g.owner.pool.choose(None, 0)
	return other != nil && other != g.owner && other.gates[g.class].room() > 0
}

func (g *gate) next() *retrier {
	r := g.held[0]
	g.held[0], g.held = nil, g.held[1:]
	r.heldBy = nil
	return r
}

func (g *gate) dropHeld() {
	g.dropped = g.owner.pool.Now
	for len(g.held) > 0 {
		g.next().wake()
	}
}
