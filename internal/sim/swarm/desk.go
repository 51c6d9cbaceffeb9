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

// A desk reads a mailbox and writes its chain. It stays with one node, and moves
// with its whole pipeline when that one goes quiet or declines.
type desk struct {
	*run
	sim.Writer
	twin, hostile, dormant bool // during the storm; after it, a twin stops and the others behave

	node     *sim.Node
	turn     int // replies and timers of an earlier turn are ignored
	tries    int // turns since the last progress
	claimed  bool
	pipeline []*format.Transition
	whims    int  // transitions to write even with nothing to consume
	cheated  bool // the pipeline holds a transition that must be refused

	reading int // as turn, for fetches
	inbox   []format.Run
	taken   map[format.NoteID]bool
	history []format.Run // all that it has tried to consume
}

func (r *run) newDesk(key format.Key) *desk {
	d := &desk{run: r, Writer: sim.Writer{Client: r.NewClient(key), Claim: format.Claim{Nonce: r.Rand.Uint64N(1000)}}, node: r.anyNode()}
	r.desks = append(r.desks, d)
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

func (d *desk) stopped() bool { return d.twin && !d.storm }

// later runs step after a pause, unless the turn has ended.
func (d *desk) later(pause time.Duration, step func()) {
	turn := d.turn
	d.After(pause, func() {
		if d.turn == turn && !d.stopped() {
			step()
		}
	})
}

func (d *desk) request(body codec.Value, then func(codec.Value)) {
	turn := d.turn
	d.Call(d.node, body).OnReply = func(reply codec.Value) {
		if d.turn == turn && !d.stopped() {
			then(reply)
		}
	}
}

// restart forgets the pipeline, as a new process would, and asks where the chain stands.
func (d *desk) restart(pause time.Duration) {
	d.turn++
	d.reading++
	d.claimed, d.pipeline, d.inbox, d.cheated = false, nil, nil, false
	d.later(pause, func() {
		d.request(&wire.Claim{Claim: d.Claim}, d.onClaimed)
		d.later(d.backoff(d.tries), d.move)
	})
}

func (d *desk) onClaimed(reply codec.Value) {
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

func (d *desk) move() {
	d.Counts["desk moved"]++
	d.turn++
	d.tries, d.node = d.tries+1, d.anyNode()
	if !d.claimed {
		d.restart(0)
	}
	for _, t := range d.pipeline {
		d.submit(t)
	}
}

func (d *desk) submit(t *format.Transition) {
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

func (d *desk) onProblem(p *wire.Problem) {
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

func (d *desk) fetch(n *sim.Node, cursor wire.Cursor) {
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
			d.inbox = append(d.inbox, page.Runs...)
			d.fetch(n, page.Cursor)
			d.write()
		}
	}
}

// write fills the pipeline.
func (d *desk) write() {
	for d.claimed && !d.stopped() && len(d.pipeline) < d.plan.Pipeline {
		runs := d.take()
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
		d.chooseKeep()
		before := d.Writer
		t := d.Next(runs, pay...)
		if d.hostile && d.storm && d.Chance(0.4) {
			d.cheat(before, t)
		}
		d.pipeline = append(d.pipeline, t)
		d.submit(t)
	}
}

// chooseKeep plays an application that handles notes late, and now and then all at once.
func (d *desk) chooseKeep() {
	d.Keep = nil
	if lag := d.plan.Unhandled; lag > 0 && !d.Chance(0.03) {
		d.Keep = &format.Keep{After: d.Last.Number - min(d.Last.Number, lag/2+d.Rand.Uint64N(lag))}
	}
}

// take picks notes from the inbox, sometimes only part of a run.
func (d *desk) take() (runs []format.Run) {
	for len(d.inbox) > 0 && (len(runs) == 0 || d.Chance(0.7)) {
		run := d.inbox[0]
		if split := 1 + d.Rand.IntN(4*len(run.Notes)); split < len(run.Notes) {
			run.Notes, d.inbox[0].Notes = run.Notes[:split], run.Notes[split:]
		} else {
			d.inbox = d.inbox[1:]
		}
		run.Notes = slices.DeleteFunc(run.Notes, func(n format.Note) bool {
			seen := d.taken[n.ID]
			d.taken[n.ID] = true
			return seen
		})
		if len(run.Notes) > 0 {
			runs = append(runs, run)
		}
	}
	d.history = append(d.history, runs...)
	return runs
}

func (d *desk) unfinished() error {
	if !d.twin && (!d.claimed || len(d.pipeline) > 0) {
		return fmt.Errorf("desk %s has %d transitions uncommitted; claimed: %t", oracle.Short(d.Address), len(d.pipeline), d.claimed)
	}
	return nil
}
