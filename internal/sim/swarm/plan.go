package swarm

import (
	"math/rand/v2"
	"time"

	"noterelay.example/noterelay/internal/sim"
)

const ms = time.Millisecond

// A plan is one seed's world, load and faults. Each seed leaves many features out
// altogether, since a run that has a little of everything goes deep into nothing.
type plan struct {
	sim.Config
	Weather sim.Weather
	Machine sim.Hardware // of every node, or zero if work is free

	Storm    time.Duration // how long the faults go on
	FaultGap time.Duration // between them, at most
	Outage   time.Duration // how long one lasts, at most
	Faults   []string
	Planners bool // the nodes place shards themselves

	Desks, Lone, Twins, Wallets int
	Payroll                     int // outputs of a transition, now and then
	Crowd                       int // partitions that write once
	Hostile                     bool
	Pipeline, Burst, NoteSize   int
	PaymentSize                 int
	Pace, Hedge                 time.Duration // between a client's requests; before it turns to another operator
	Timeout                     time.Duration // of the client library
	Skew, LinkLife              time.Duration // of its clocks, and between failures of its connections, at most
	Crashes                     bool          // its desks crash, and some lose their state folders
	Dormant                     bool          // one mailbox is not read during the storm
	Unhandled                   uint64        // desks have the notes of up to this many transitions kept
	Recoveries                  bool          // desks have recovery keys, and use them
	Amendments                  bool          // desks join the account, and leave it
	Eager                       bool          // desks consume all that waits, in one transition
	Minority                    bool          // the storm ends with as many operators down as may be
	Marks                       bool          // administrators mark recoveries, which must cost nothing
}

func pick[T any](r *rand.Rand, options ...T) T { return options[r.IntN(len(options))] }

func newPlan(seed uint64) plan {
	r := rand.New(rand.NewPCG(seed, 3))
	p := plan{
		Config: sim.Config{
			Seed: seed, Operators: pick(r, 3, 3, 5, 5, 5, 5, 7, 4), Nodes: pick(r, 1, 1, 2, 3), Shards: pick(r, 1, 1, 2, 3, 5),
			Quota: pick[uint64](r, 0, 0, 0, 2<<10, 16<<10),
		},
		Weather:  newWeather(r),
		FaultGap: pick(r, 30*ms, 200*ms, 200*ms, 1000*ms), Outage: pick(r, 20*ms, 300*ms, 1500*ms, 5000*ms),
		Desks: pick(r, 0, 1, 2, 2, 3), Lone: pick(r, 0, 0, 1), Twins: pick(r, 0, 0, 1, 2), Wallets: pick(r, 1, 1, 2),
		Hostile: r.IntN(4) == 0, Dormant: r.IntN(4) == 0, Minority: r.IntN(3) > 0,
		Pipeline: pick(r, 1, 3, 6), Burst: pick(r, 1, 2, 5), Pace: pick(r, 10*ms, 50*ms, 200*ms, 200*ms, 600*ms),
		Hedge: pick(r, 10*ms, 60*ms, 400*ms),
	}
	p.Storm = p.Pace * time.Duration(pick(r, 5, 10, 10, 25))
	p.Storm = min(max(p.Storm, 200*ms), 12*time.Second)
	p.FaultGap = max(p.FaultGap, p.Storm/25)
	if p.Desks == 0 {
		p.Lone = 1
	}
	p.Planners = p.Nodes > 1 && r.IntN(6) == 0
	if seed >= FirstWithLoops {
		p.drawLoops(r)
	}
	if p.Planners { // they think in seconds
		p.Pace, p.Storm, p.FaultGap, p.Outage = 2*time.Second, pick[time.Duration](r, 4, 8, 16)*time.Second, pick(r, 300*ms, 1500*ms), pick(r, 300*ms, 5000*ms, 15000*ms)
	}
	switch r.IntN(250) { // the sizes at which replies, repair and feeds need several pages
	case 0:
		p.NoteSize, p.Quota, p.Burst, p.Wallets, p.Storm = 120<<10, 0, 2, 1, min(p.Storm, 12*p.Pace)
	case 1:
		p.Crowd, p.Shards = 140, 1
	case 3:
		p.Burst, p.Quota, p.Wallets, p.Storm = 400, 0, 1, min(p.Storm, 5*p.Pace)
	case 4:
		p.Payroll, p.Quota, p.Dormant, p.Storm = 150, 16<<10, true, min(p.Storm, 10*p.Pace)
	case 2:
		p.Pipeline, p.Desks, p.Twins, p.Storm = 32, min(p.Desks, 2), min(p.Twins, 1), 60*p.Pace
	}
	for _, f := range faults {
		if r.IntN(5) < 2 || f.needsNodes && r.IntN(2) == 0 {
			p.Faults = append(p.Faults, f.name)
		}
	}
	p.Unhandled = pick[uint64](r, 0, 0, 2, 10, 1000)
	p.Timeout, p.Skew = pick(r, 200*ms, 1000*ms, 5000*ms), pick(r, 0, 100*ms, time.Hour)
	p.LinkLife, p.Crashes = pick(r, 0, 2*p.Pace, 8*p.Pace), r.IntN(2) == 0
	p.Recoveries = r.IntN(3) == 0 && !p.Hostile
	p.Amendments = r.IntN(3) == 0 && !p.Hostile && p.Desks > 0
	if r.IntN(8) == 0 {
		p.Machine = drawMachine(r)
	}
	for _, f := range plannerFaults {
		if p.Planners && r.IntN(5) < 2 {
			p.Faults, p.Storm = append(p.Faults, f.name), max(p.Storm, pick[time.Duration](r, 8, 16, 24)*time.Second)
		}
	}
	p.Marks = seed%7 == 3
	if seed%5 != 2 { // the others keep all their history in the stores
		p.HotWindow = max(p.Storm/pick[time.Duration](r, 4, 10, 30), 50*ms)
		p.BaseOutputs = int(seed % 3 * 4 << 10)
	}
	for _, f := range archiveFaults {
		if p.HotWindow > 0 && r.IntN(5) < 2 {
			p.Faults = append(p.Faults, f.name)
		}
	}
	return p
}

func newWeather(r *rand.Rand) sim.Weather {
	return sim.Weather{
		Link: sim.Delay{
			Least: pick(r, ms/10, ms, 4*ms), Spread: pick(r, ms/10, 2*ms, 10*ms),
			Rare: pick(r, 50*ms, 500*ms, 3000*ms), Chance: pick(r, 0, 0, 0.002, 0.03),
		},
		Fsync:  sim.Delay{Least: ms / 4, Spread: pick(r, ms/4, 3*ms, 10*ms), Rare: pick(r, 50*ms, 500*ms), Chance: pick(r, 0, 0, 0.02)},
		Gather: pick(r, 0, ms, 3*ms),
		Loss:   pick(r, 0, 0, 0, 0.005, 0.05, 0.2), Repeat: pick(r, 0, 0, 0.02, 0.2),
		Reorder: r.IntN(2) == 0, FrameSize: pick(r, 0, 0, 0, 1, 300), Sealed: r.IntN(4) == 0,
	}
}

// fair is the weather once the storm is over.
var fair = sim.Weather{Link: sim.Delay{Least: ms / 2, Spread: ms}, Fsync: sim.Delay{Least: ms / 2, Spread: ms}, Gather: ms}
