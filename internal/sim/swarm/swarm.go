// Package swarm runs a simulated network under random load and faults, all drawn from one seed.
//
// A run has three acts. In the storm, anything goes that the promises allow. Then
// a majority is left in peace, often with the others down, and all work must
// finish. Then everything is repaired, and every replica must end up level and clean.
// Last, the clients fall silent, and no node may have anything left in flight.
//
// Some seeds draw a Load instead, which has few faults and far more traffic than its machines can take.
package swarm

import (
	"cmp"
	"io"
	"slices"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/sim"
	"noterelay.example/noterelay/internal/sim/oracle"
)

// patience is the simulated time that an act has to reach its goal.
const patience = 40 * time.Second

// A Result is the outcome of one seed.
type Result struct {
	Seed   uint64
	Err    error          // an *oracle.Violation, or nil
	Counts map[string]int // of messages, replies, faults and notable paths
	Time   time.Duration  // simulated
	Report *Report        // of a Load
}

type run struct {
	*sim.World
	plan plan

	storm     bool // faults and hostile writers are on
	busy      bool // clients start new work
	reachable []*sim.Node
	grace     time.Duration // of every planner

	account   format.Account
	amended   *format.Account // its latest version, if it has another
	mailboxes []format.Address
	absent    []format.Address // whose mailboxes nobody reads
	roles     []*role
	clients   []client
	operators []*operator
}

// Run runs one seed. If trace is not nil, it gets the plan and every step.
func Run(seed uint64, trace io.Writer) Result {
	if seed%LoadEvery == 0 && seed < FirstWithLoops {
		return drawLoad(seed).Run(trace)
	}
	p := newPlan(seed)
	cfg := p.Config
	cfg.Trace = trace
	r := &run{World: sim.New(cfg), plan: p, storm: true, busy: true, grace: shortGrace}
	r.Logf("plan %+v", p)
	r.Guard(func() {
		r.Weather, r.reachable = p.Weather, r.All()
		for _, n := range r.All() {
			if p.Machine != (sim.Hardware{}) {
				n.SetHardware(p.Machine)
			}
		}
		r.startOperators()
		r.startClients()
		r.repeatOldNotes()
		r.markRecoveries()
		r.strike()
		r.Run(p.Storm)
		r.storm, r.Weather = false, fair
		r.withMajority()
		r.withAll()
	})
	return Result{Seed: seed, Err: r.Err(), Counts: r.Counts, Time: r.Now}
}

// withMajority keeps as many operators down as may be, if enough of the others are current.
func (r *run) withMajority() {
	order := slices.Clone(r.operators)
	r.Rand.Shuffle(len(order), func(i, j int) { order[i], order[j] = order[j], order[i] })
	order = slices.DeleteFunc(order, func(o *operator) bool { return !o.settled() || o.aboutToWait() })
	if !r.plan.Minority || len(order) < r.Net.Majority() {
		return
	}
	r.Logf("A BARE MAJORITY")
	r.Counts["bare majority"]++
	r.Heal()
	r.reachable = nil
	for _, o := range r.operators {
		switch {
		case slices.Contains(order[:r.Net.Majority()], o):
			o.repair()
			o.rouseClaimants()
			r.reachable = append(r.reachable, o.nodes...)
		case r.Chance(0.5):
			r.Isolate(o.nodes...)
		default:
			for _, n := range o.nodes {
				n.Crash()
			}
		}
	}
	r.work("no progress")
	if r.Chance(0.3) || r.plan.Planners {
		r.rebootInPeace()
	}
}

func (r *run) withAll() {
	r.Logf("ALL REPAIRED")
	r.Heal()
	r.reachable = r.All()
	for _, o := range r.operators {
		o.repair()
	}
	r.work("no progress after repair")
	r.takeOverTwice()
	r.await("no convergence", func() error { return cmp.Or(r.unfinished(), r.Oracle.Unconverged(), r.unplaced()) })
	r.Hushed = true
	r.await("no rest", r.Restless)
}

// work gives the clients a little more to do, and waits until they have finished everything.
func (r *run) work(rule string) {
	r.busy = true
	r.Run(min(r.plan.Pace, time.Second))
	r.busy = false
	r.await(rule, r.unfinished)
}

func (r *run) unfinished() error {
	for _, c := range r.clients {
		if err := c.unfinished(); err != nil {
			return err
		}
	}
	return cmp.Or(r.Oracle.Unconsumed(func(a format.Address) bool { return !slices.Contains(r.absent, a) }), r.Oracle.Unfolded())
}

func (r *run) await(rule string, left func() error) {
	for began := r.Now; r.Err() == nil && left() != nil; r.Run(50*ms + (r.Now-began)/8) {
		if r.Now-began > patience {
			oracle.Fail(rule, "%v", left())
		}
	}
}

// repeat calls step for the rest of the run, at random times up to gap apart.
func (r *run) repeat(gap time.Duration, step func()) {
	r.After(r.Within(gap), func() {
		step()
		r.repeat(gap, step)
	})
}

// anyNode picks a node for a scripted client. Once the storm is over, clients have learnt which ones answer.
func (r *run) anyNode() *sim.Node { return pick(r.Rand, r.reachable...) }
