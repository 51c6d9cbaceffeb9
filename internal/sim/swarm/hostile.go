package swarm

import (
	"fmt"
	"slices"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/sim"
	"noterelay.example/noterelay/internal/sim/oracle"
)

// A hostileDesk is scripted, since the library would never do what it does. During the storm it cheats. It turns to
// another node with its whole pipeline at the least delay, and claims the chain back whenever it is fenced.
type hostileDesk struct {
	*role
	inbox
	sim.Writer

	node     *sim.Node
	turn     int // replies and timers of an earlier turn are ignored
	tries    int // turns since the last progress
	claimed  bool
	pipeline []*format.Transition
	whims    int  // transitions to write even with nothing to consume
	cheated  bool // the pipeline holds a transition that must be refused
}

func (r *role) playHostile() *hostileDesk {
	d := &hostileDesk{role: r, inbox: newInbox(r), node: r.anyNode()}
	d.Writer = sim.Writer{Client: r.NewClient(r.key), Account: r.binding, Claim: format.Claim{Nonce: r.Rand.Uint64N(1000)}}
	r.After(0, func() { d.restart(0) })
	r.repeat(4*r.plan.Pace, func() {
		if r.busy {
			d.whims = r.Rand.IntN(2 + r.plan.Pipeline/2)
		}
		d.write()
	})
	return d
}

func (r *run) backoff(try int) time.Duration {
	d := min(r.plan.Hedge<<min(try, 8), time.Second)
	return d + r.Within(d/2)
}

// later runs step after a pause, unless the turn has ended.
func (d *hostileDesk) later(pause time.Duration, step func()) {
	turn := d.turn
	d.After(pause, func() {
		if d.turn == turn && !d.stopped() {
			step()
		}
	})
}

func (d *hostileDesk) request(body codec.Value, then func(codec.Value)) {
	turn := d.turn
	d.Call(d.node, body).OnReply = func(reply codec.Value) {
		if d.turn == turn && !d.stopped() {
			then(reply)
		}
	}
}

// restart forgets the pipeline, as a new process would, and asks where the chain stands.
func (d *hostileDesk) restart(pause time.Duration) {
	d.turn++
	d.reading++
	d.claimed, d.pipeline, d.runs, d.cheated = false, nil, nil, false
	d.later(pause, func() {
		d.request(&wire.Claim{Claim: d.Claim}, d.onClaimed)
		d.later(d.backoff(d.tries), d.move)
	})
}

func (d *hostileDesk) onClaimed(reply codec.Value) {
	m, ok := reply.(*wire.Claimed)
	if !ok {
		d.onProblem(reply.(*wire.Problem))
		return
	}
	d.turn++
	d.claimed, d.tries, d.Last, d.taken = true, 0, format.Header{}, map[format.NoteID]bool{}
	if len(m.Head.Headers) > 0 {
		d.Last = m.Head.Headers[0]
	}
	d.fetch(d.node, wire.Cursor{})
}

func (d *hostileDesk) move() {
	d.Counts["hostile desk moved"]++
	d.turn++
	d.tries, d.node = d.tries+1, d.anyNode()
	if !d.claimed {
		d.restart(0)
	}
	for _, t := range d.pipeline {
		d.submit(t)
	}
}

func (d *hostileDesk) submit(t *format.Transition) {
	d.request(&wire.Submit{Claim: d.Claim, Transition: t}, func(reply codec.Value) {
		m, ok := reply.(*format.Stretch)
		switch {
		case !slices.Contains(d.pipeline, t):
		case !ok:
			d.onProblem(reply.(*wire.Problem))
		case m.Headers[0].Hash(d.Net) != t.Hash(d.Net):
			d.Counts["transition beaten"]++
			d.restart(0)
		default:
			d.Counts["transition committed"]++
			d.tries, d.pipeline = 0, d.pipeline[slices.Index(d.pipeline, t)+1:]
			d.write()
		}
	})
	d.later(d.backoff(d.tries), func() {
		if slices.Contains(d.pipeline, t) {
			d.move()
		}
	})
}

func (d *hostileDesk) onProblem(p *wire.Problem) {
	pause := d.backoff(d.tries) / 4
	switch p.Reason {
	case wire.Fenced:
		d.Claim.Counter = p.Claim.Counter + 1
		d.restart(d.Within(6 * d.plan.Pace))
	case wire.Invalid, wire.Denied:
		if !d.cheated {
			oracle.Fail("honest writer refused", "%v", p)
		}
		d.restart(pause)
	case wire.Spent, wire.UnknownNote, wire.RecipientFull:
		d.restart(pause)
	default:
		d.turn++
		if p.Reason == wire.Gap && d.tries > 1 {
			d.restart(pause)
		} else {
			d.later(pause, d.move)
		}
	}
}

func (d *hostileDesk) fetch(n *sim.Node, cursor wire.Cursor) {
	d.reading++
	reading := d.reading
	elsewhere := func() {
		if d.reading == reading && !d.stopped() {
			d.fetch(d.anyNode(), cursor)
		}
	}
	d.After(2*time.Second, elsewhere)
	if d.dormant && d.storm {
		return
	}
	d.Call(n, &wire.Fetch{Cursor: cursor, Wait: true}).OnReply = func(reply codec.Value) {
		if page, ok := reply.(*wire.Page); !ok {
			d.After(d.plan.Pace, elsewhere)
		} else if d.reading == reading && !d.stopped() {
			d.runs = append(d.runs, page.Runs...)
			d.fetch(n, page.Cursor)
			d.write()
		}
	}
}

// write fills the pipeline.
func (d *hostileDesk) write() {
	for d.claimed && !d.stopped() && len(d.pipeline) < d.plan.Pipeline {
		runs := d.Take()
		if len(runs) == 0 && d.whims == 0 {
			return
		}
		d.whims = max(d.whims-1, 0)
		var pay []format.Address
		for d.busy && d.Chance(0.3) {
			pay = append(pay, pick(d.Rand, d.mailboxes...))
		}
		if d.storm && len(runs) == 0 {
			pay = append(pay, slices.Repeat(d.mailboxes[:1], d.plan.Payroll)...)
		}
		d.Keep = d.chooseKeep(d.Last.Number)
		before := d.Writer
		t := d.Next(runs, pay...)
		if d.storm && d.Chance(0.4) {
			d.cheat(before, t)
		}
		d.pipeline = append(d.pipeline, t)
		d.submit(t)
	}
}

// cheat adds a rival to the desk's newest transition, or spoils it. before is the writer as it was without it.
func (d *hostileDesk) cheat(before sim.Writer, t *format.Transition) {
	d.Counts["writer cheated"]++
	if d.Chance(0.5) { // a second branch, under the same claim, at any operator
		n := pick(d.Rand, d.node, d.anyNode(), d.anyNode())
		for range 1 + d.Rand.IntN(3) {
			before.Submit(n, before.Next(nil, d.Address))
		}
		return
	}
	d.cheated = true
	switch victim := pick(d.Rand, d.roles...); d.Rand.IntN(7) {
	case 0, 1: // a note that is spent, repeated, or in another's mailbox
		if len(victim.history) > 0 {
			run := pick(d.Rand, victim.history...)
			t.Consumed, t.Sources = append(t.Consumed, run.Notes[0].ID), append(t.Sources, format.Source{Position: run.Position, Count: 1})
		}
	case 2: // a note that nobody sent
		t.Consumed, t.Sources = append(t.Consumed, d.NewNote(d.Address, 0).ID), nil
	case 3:
		t.Marks = append(slices.Clone(t.Marks), 0)[:max(len(t.Marks), 1)]
		i := d.Rand.IntN(len(t.Marks))
		t.Marks[i] = pick(d.Rand, 0, t.Marks[i]+1, 1<<40)
	case 4:
		t.Number, t.Outputs = t.Number+1, nil
	case 5:
		t.Previous[0]++
	case 6:
		t.Account[0], t.Outputs = t.Account[0]+1, nil
	}
	t.Sign(d.Net, d.Key)
	d.Last = t.Header
}

func (d *hostileDesk) unfinished() error {
	if !d.twin && (!d.claimed || len(d.pipeline) > 0) {
		return fmt.Errorf("desk %s has %d transitions uncommitted; claimed: %t", oracle.Short(d.Address), len(d.pipeline), d.claimed)
	}
	return nil
}
