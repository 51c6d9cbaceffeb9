package swarm

import (
	"math/rand/v2"
	"time"

	"noterelay.example/noterelay/internal/sim"
)

// LoadEvery says which seeds draw a Load: its multiples. One costs as much as some thirty other seeds.
const LoadEvery = 40

// drawLoad draws small machines, so that a few hundred notes a second are all that they can take.
// The usual rate is a fifth of that. Every Load has a burst or an ailment, and most have both.
func drawLoad(seed uint64) Load {
	r := rand.New(rand.NewPCG(seed, 5))
	l := Load{
		Config:  sim.Config{Seed: seed, Operators: pick(r, 3, 5, 5, 5), Nodes: pick(r, 1, 1, 2), Shards: pick(r, 2, 4)},
		Wallets: pick(r, 5, 40, 200), Desks: pick(r, 1, 3), NoteSize: pick(r, 2*kib, 8*kib, 16*kib),
		Payments: pick(r, 0, 0.3, 0.9), Payroll: pick(r, 1, 1, 10), Polls: pick(r, 0, 0.2, 1),
	}
	capacity := pick(r, 100, 200)
	l.Rate, l.Machine = capacity/5, l.limitedTo(capacity, r)
	if spread := pick(r, 0, 0, 10*ms, 45*ms); spread > 0 {
		for range l.Operators {
			l.Places = append(l.Places, time.Duration(r.Int64N(int64(spread))))
		}
	}
	span := func() Span {
		return Span{2*time.Second + time.Duration(r.IntN(3000))*ms, pick(r, 500*ms, 2000*ms, 5000*ms)}
	}
	for _, operator := range r.Perm(l.Operators)[:pick(r, 0, 1, 2, 3)] {
		a := Ailment{Span: span(), Operator: operator, Node: r.IntN(l.Nodes), Fault: pick(r, Slow, Slow, Slow, Killed, Paused, CutOff)}
		if a.Fault == Slow {
			a.Machine = l.ailingMachine(capacity, r)
		}
		l.Ailments = append(l.Ailments, a)
	}
	if len(l.Ailments) == 0 || r.IntN(3) > 0 {
		l.Bursts = []Burst{{span(), capacity * pick(r, 2, 4, 8) / 2}}
	}
	return l
}

// limitedTo returns a machine whose CPU, disk or links can take about this many notes a second.
func (l *Load) limitedTo(capacity int, r *rand.Rand) sim.Hardware {
	h := machine
	switch r.IntN(3) {
	case 0:
		h.Note = time.Second / time.Duration(capacity)
	case 1:
		h.DiskBytes = 2 * capacity * l.NoteSize // a payment is written twice: in its transition, and in its mailbox
	default:
		h.Uplink = capacity * l.NoteSize // any one operator may get all the calls
	}
	return h
}

func (l *Load) ailingMachine(capacity int, r *rand.Rand) sim.Hardware {
	h := l.Machine
	switch r.IntN(4) {
	case 0:
		h.DiskOps = pick(r, 30, 60, 200)
	case 1:
		h.Loss = pick(r, 0.01, 0.06, 0.2)
	default:
		h = l.limitedTo(capacity/pick(r, 3, 10), r)
	}
	return h
}

// drawMachine returns a machine for a storm, whose few notes seldom fill it.
func drawMachine(r *rand.Rand) sim.Hardware {
	return sim.Hardware{
		Message: pick(r, 0, 20*time.Microsecond), Note: pick(r, 0, ms/10, ms), Round: pick(r, 0, ms/5),
		DiskBytes: pick(r, 0, 4*mib), DiskOps: pick(r, 0, 0, 2000), Uplink: pick(r, 0, 4*mib), Tick: pick(r, ms, ms, 3*ms, 20*ms),
	}
}
