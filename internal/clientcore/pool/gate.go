package pool

import (
	"errors"
	"slices"
	"sort"
	"time"

	"noterelay.example/noterelay/internal/clientcore/retry"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
)

// A class of requests shares a gate. A node gives each a share of its own, so it may be too busy for one alone.
type class uint8

const (
	notesClass class = iota
	chainClass
	readClass
	classes
)

func classOf(kind retry.Kind) class {
	switch kind {
	case retry.Notes:
		return notesClass
	case retry.Chain:
		return chainClass
	}
	return readClass
}

// The bounds of a window, in notes or in requests. A writer bounds its own pipeline.
var (
	narrowest = [classes]int{notesClass: 16, chainClass: wire.MaxOpen, readClass: 2}
	widest    = [classes]int{notesClass: 1 << 16, chainClass: wire.MaxOpen, readClass: wire.MaxOpen / 2}
)

const (
	widenEvery = 8
	dropEvery  = 100 * time.Millisecond // at the most, since a request that has tried the others comes straight back
)

// A gate holds one class of requests back from a busy operator.
//
// A refusal costs a node about half as much as a save, so a client must not find out by asking
// whether there is room for each of its requests. One "busy" shuts the gate for the wait that it names,
// to new requests too, and halves the window: how much may be unanswered at once. What is
// served widens the window again, by an eighth in a round trip, or doubles it once no operator has been busy for
// a second. So what a client offers follows what it is granted, however much it has waiting.
// What waited leaves in order, and notes leave together.
// An operator that cannot serve at all shuts the gate in the same way, so an outage costs few requests.
type gate struct {
	owner *operator
	class class

	window    int
	earned    int       // served since the window last grew
	shut      time.Time // when it last shut
	opens     time.Time
	streak    int       // times that it has shut since a request was served
	busySince time.Time // when it first said "busy" since then
	busyUntil time.Time // how long the last "busy" is remembered
	cause     error     // the last answer that it shut for
	served    time.Time
	sent      time.Time // when a request last passed

	held    []*retrier
	dropped time.Time // when they were last sent to pick again
	timer   timer
}

func saysBusy(problem *wire.Problem) bool {
	return problem.Reason == wire.Overloaded || problem.Reason == wire.RateLimited
}

// noteBusy takes the answer "busy".
func (g *gate) noteBusy(retryAfter time.Duration) {
	o, p := g.owner, g.owner.pool
	if g.busySince.IsZero() || !o.busy() {
		g.busySince = p.Now
	}
	if until := p.Now.Add(retryAfter + busyMemory); until.After(o.busyUntil) {
		o.busyUntil = until
	}
	g.busyUntil = p.Now.Add(retryAfter + busyMemory)
}

func (p *Pool) reportBusy(key *format.Key) {
	if p.OnBusy != nil && key != nil {
		p.OnBusy(key.Address())
	}
}

// anyBusy reports whether some operator has lately been too busy for this gate's class.
// Another class says nothing: a node turns polls away long before it is short of time for notes.
func (g *gate) anyBusy() bool {
	p := g.owner.pool
	return slices.ContainsFunc(p.operators, func(o *operator) bool { return p.Now.Before(o.gates[g.class].busyUntil) })
}

// narrow takes an answer that turns an attempt down for the operator's own reasons.
func (g *gate) narrow(a *Attempt, retryAfter time.Duration, cause error) {
	p := g.owner.pool
	g.cause = cause
	if a.Sent.Before(g.shut) { // it was on its way when the gate last shut, so it is no news
		return
	}
	g.streak++
	g.window = max(min(g.window, a.conn.load[g.class]+a.size)/2, narrowest[g.class])
	if errors.Is(cause, ErrBusy) {
		g.shareWindow()
	}
	g.shut, g.opens = p.Now, p.Now.Add(max(p.jitter(retryAfter), retry.Backoff(p.random, g.streak)))
}

// shareWindow narrows the other operators' windows to this one. Every operator stores every write, so they are
// most likely just as busy. A client that turned to one with a wide window would send it all that it holds, note by note.
func (g *gate) shareWindow() {
	for _, o := range g.owner.pool.operators {
		other := &o.gates[g.class]
		other.window = min(other.window, g.window)
	}
}

// widen takes the news that this many notes or requests were served.
func (g *gate) widen(count int) {
	if !g.anyBusy() { // at an eighth in each long round trip, a moment's overload would slow a heavy sender for many seconds
		count *= widenEvery
	}
	g.earned += count
	g.window = min(g.window+g.earned/widenEvery, widest[g.class])
	g.earned %= widenEvery
	g.streak, g.busySince, g.served = 0, time.Time{}, g.owner.pool.Now
}

// busyFor returns how long the operator has been busy and served nothing.
func (g *gate) busyFor() time.Duration {
	if g.busySince.IsZero() {
		return 0
	}
	return g.owner.pool.since(g.busySince)
}

// room returns how much may be sent now.
func (g *gate) room() int {
	if g.owner.conn == nil || g.opens.After(g.owner.pool.Now) {
		return 0
	}
	load := g.owner.conn.load[g.class]
	room := g.window - load
	// A node spends far more on a request than on one more note in it. So while any is busy,
	// notes gather until the last request is answered, unless the window has room for a full one.
	if g.class == notesClass && load > 0 && room < batchNotes && g.anyBusy() {
		return 0
	}
	return room
}

// passes reports whether a request may be sent now, without overtaking one that waits.
func (g *gate) passes() bool { return len(g.held) == 0 && g.room() > 0 }

// hold keeps a request until there is room. The oldest goes first, however often it was turned down.
func (g *gate) hold(r *retrier) {
	r.heldBy = g
	if g.anyBusy() {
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
	for len(g.held) > 0 && g.room() > 0 {
		r := g.next()
		if r.done || r.expired() {
			r.wake()
			continue
		}
		for len(g.held) > 0 && (g.held[0].done || r.task.absorb(g.held[0].task, g.room())) {
			g.next()
		}
		r.send(o)
		r.wake()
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
