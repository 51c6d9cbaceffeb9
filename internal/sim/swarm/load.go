package swarm

import (
	"fmt"
	"io"
	"slices"
	"time"

	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/sim"
	"noterelay.example/noterelay/internal/sim/oracle"
)

// recoveryTime is how long after the last burst or ailment the network may take to be as quick as before.
const recoveryTime = 10 * time.Second

// A Load is a run in which work takes time. The nodes run their real turn and admission queue, and a crowd of
// real clients offers notes at a given rate, whatever becomes of them. So it shows how all flow control acts together.
//
// It begins with a calm second or two, which show the usual latency. Its bursts and ailments follow. Once the
// last has ended, the usual rate goes on until the network has recovered. Then all replicas must end up level.
type Load struct {
	sim.Config
	Machine sim.Hardware    // of every node that does not ail
	Places  []time.Duration // of the operators, if they are apart

	Wallets, Desks int
	Rate           int     // notes a second, outside the bursts
	Payments       float64 // the share of them that desks pay out. Wallets send the rest to the desks.
	Payroll        int     // payments that a desk is asked for at once
	Polls          float64 // of empty mailboxes, for each note
	NoteSize       int

	Bursts   []Burst
	Ailments []Ailment
}

// A Span is a stretch of a run.
type Span struct{ At, For time.Duration }

func (s Span) end() time.Duration { return s.At + s.For }

func (s Span) holds(t time.Duration) bool { return t >= s.At && t < s.end() }

// A Burst is a rate of its own for a while.
type Burst struct {
	Span
	Rate int
}

// An Ailment is what is wrong with a node for a while.
type Ailment struct {
	Span
	Operator, Node int
	Fault          Fault
	Machine        sim.Hardware // that a Slow node has meanwhile
}

// A Fault is a kind of Ailment.
type Fault string

// The faults.
const (
	Slow   Fault = "slow"
	Killed Fault = "killed"
	Paused Fault = "paused"
	CutOff Fault = "cut off" // from the other operators. Clients still reach it.
)

// spans lists the bursts and ailments.
func (l *Load) spans() (all []Span) {
	for _, b := range l.Bursts {
		all = append(all, b.Span)
	}
	for _, a := range l.Ailments {
		all = append(all, a.Span)
	}
	return all
}

func (l *Load) rateAt(t time.Duration) int {
	for _, b := range l.Bursts {
		if b.holds(t) {
			return b.Rate
		}
	}
	return l.Rate
}

// Run runs the load. If trace is not nil, it gets every step.
func (l Load) Run(trace io.Writer) Result {
	cfg := l.Config
	cfg.Trace = trace
	p := plan{Config: cfg, Desks: l.Desks, Burst: 256, Pace: time.Second, Timeout: 5 * time.Second, Eager: true, PaymentSize: l.NoteSize}
	r := &run{World: sim.New(cfg), plan: p}
	c := &crowd{run: r, load: &l}
	r.Logf("load %+v", l)
	r.Guard(func() {
		r.Weather, r.reachable = fair, r.All()
		for _, n := range r.All() {
			n.SetHardware(l.placed(l.Machine, n))
		}
		r.OnProblem = c.checkOutage
		r.startOperators()
		r.startClients()
		c.start()
		for _, a := range l.Ailments {
			c.schedule(a)
		}
		c.runUntilRecovered()
		r.withAll()
	})
	return Result{Seed: l.Seed, Err: r.Err(), Counts: r.Counts, Time: r.Now, Report: c.report()}
}

func (l *Load) placed(h sim.Hardware, n *sim.Node) sim.Hardware {
	if l.Places != nil {
		h.Place = l.Places[n.ID.Operator]
	}
	return h
}

func (c *crowd) schedule(a Ailment) {
	n := c.Node(a.Operator, a.Node)
	var begin, end func()
	switch a.Fault {
	case Slow:
		begin = func() { n.SetHardware(c.load.placed(a.Machine, n)) }
		end = func() { n.SetHardware(c.load.placed(c.load.Machine, n)) }
	case Killed:
		begin, end = n.Crash, func() { n.Start(); c.watchLevel(n) }
	case Paused:
		begin, end = n.Pause, n.Resume
	case CutOff:
		begin, end = func() { c.cutOff(n, c.Cut) }, func() { c.cutOff(n, c.Mend) }
	}
	c.After(a.At, func() {
		c.Logf("%v IS %s", n, a.Fault)
		c.Counts["ailment: "+string(a.Fault)]++
		begin()
	})
	c.After(a.end(), end)
}

func (c *crowd) cutOff(n *sim.Node, change func(from, to *sim.Node)) {
	for _, other := range c.All() {
		if other.ID.Operator != n.ID.Operator {
			change(n, other)
			change(other, n)
		}
	}
}

// checkOutage fails the run if an operator says "no majority" while it is connected to one, however slow.
func (c *crowd) checkOutage(n *sim.Node, problem *wire.Problem) {
	const newsTakes = time.Second // of a fault's end
	if problem.Reason != wire.NoMajority {
		return
	}
	up := c.Operators
	for _, a := range c.load.Ailments {
		switch {
		case a.Fault == Slow || !(Span{a.At, a.For + newsTakes}).holds(c.Now):
		case a.Fault == CutOff && a.Operator == int(n.ID.Operator):
			return
		default:
			up--
		}
	}
	if up >= c.Net.Majority() {
		oracle.Fail("false outage", "%v says that there is no majority, while %d operators are up and connected", n, up)
	}
}

// runUntilRecovered ends the crowd's offers after a second in which every note was saved about as
// quickly as before the trouble, with none of the earlier ones still waiting.
func (c *crowd) runUntilRecovered() {
	spans := c.load.spans()
	calm := slices.MinFunc(spans, func(a, b Span) int { return int(a.At - b.At) }).At
	over := slices.MaxFunc(spans, func(a, b Span) int { return int(a.end() - b.end()) }).end()
	c.After(calm/2, c.probe)
	c.Run(over)
	usual := c.slowest(Span{calm / 2, calm / 4})
	limit := 2*usual + 50*ms
	for c.Err() == nil {
		c.Run(250 * ms)
		last := Span{c.Now - limit - time.Second, time.Second}
		if last.At >= over && c.slowest(last) <= limit && !c.waitsSince(last.At) {
			c.recovery = last.At - over
			break
		}
		if last.At > over+recoveryTime {
			c.unrecovered = fmt.Errorf("no recovery: %v after the trouble a note takes %v, against %v before; older ones wait: %t",
				recoveryTime, c.slowest(last), usual, c.waitsSince(last.At))
			break
		}
	}
	c.stopped = true
}
