package swarm

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"noterelay.example/noterelay/internal/sim"
)

const (
	kib = 1 << 10
	mib = 1 << 20
)

// A Scene is a Load with a goal, besides the recovery that every Load must show.
type Scene struct {
	Name string
	Load
	Goal func(*Report) error
	// Aim, if set, is a further goal that the network seldom reaches yet.
	Aim func(*Report) error
}

// The scenes move about as many bytes as the benchmark's workloads of the same names, in fewer and larger notes.
var machine = sim.Hardware{Message: 10 * time.Microsecond, Note: 200 * time.Microsecond, Round: 100 * time.Microsecond, DiskBytes: 200 * mib}

func withDisk(bytes, ops int) sim.Hardware {
	h := machine
	h.DiskBytes, h.DiskOps = bytes, ops
	return h
}

func withLoss(loss float64) sim.Hardware {
	h := machine
	h.Loss = loss
	return h
}

func seconds(at, lasting int) Span {
	return Span{time.Duration(at) * time.Second, time.Duration(lasting) * time.Second}
}

// ordinary is a healthy network under mixed traffic.
func ordinary(rate int) Load {
	return Load{
		Config:  sim.Config{Seed: 1, Shards: 4},
		Machine: machine, Wallets: 100, Desks: 4, Rate: rate, Payments: 0.25, Polls: 0.2, NoteSize: 8 * kib,
	}
}

// Scenes returns the ways in which a slow disk, link or node has held up a real network.
func Scenes() []Scene {
	return []Scene{diskBound(), manyDesks(), twoAiling(), ailingNeeded(), ailingMajority(), restartInTurn(), oneSlowNode(), crowdedSockets()}
}

// diskBound offers three times what the disks can take. Senders then wait until the tenth second.
func diskBound() Scene {
	const disk = 4 * mib
	l := ordinary(100)
	l.Machine, l.Bursts = withDisk(disk, 0), []Burst{{seconds(2, 5), 1500}}
	return Scene{Name: "disk-bound", Load: l, Goal: func(r *Report) error {
		var rates []int
		for from := 2; from < 10; from += 2 {
			rates = append(rates, r.Saved(from, from+2)/2)
		}
		return errors.Join(
			atLeast("the notes saved a second at worst", slices.Min(rates), slices.Max(rates)*8/10),
			atLeast("the notes saved a second at best", slices.Max(rates), disk/l.NoteSize/2),
		)
	}}
}

// manyDesks is a long overload of the disks, which 60 desks must share with the wallets.
func manyDesks() Scene {
	l := ordinary(100)
	l.Wallets, l.Desks, l.NoteSize = 500, 60, 2*kib
	l.Machine, l.Bursts = withDisk(2*mib, 0), []Burst{{seconds(2, 15), 1800}}
	return Scene{Name: "many-desks", Load: l, Goal: func(r *Report) error { return atMost("one desk's stall", r.DeskStall, 10*time.Second) }}
}

const ailingDisk = mib

// ailing has a slow disk and a lossy link among operators that are far apart.
func ailing() Load {
	l := ordinary(400)
	l.Places = []time.Duration{0, 10 * ms, 22 * ms, 35 * ms, 45 * ms}
	l.Ailments = []Ailment{
		{Span: seconds(2, 8), Operator: 3, Fault: Slow, Machine: withDisk(ailingDisk, 0)},
		{Span: seconds(3, 7), Operator: 4, Fault: Slow, Machine: withLoss(0.06)},
	}
	return l
}

func twoAiling() Scene {
	return Scene{
		Name: "two-ailing", Load: ailing(),
		Goal: func(r *Report) error { return errors.Join(allSaved(r), atMost("the stall", r.Stall, time.Second)) },
		Aim:  func(r *Report) error { return atMost("the worst p99", r.WorstP99(0), 300*ms) },
	}
}

// ailingMajority also cuts off two healthy operators, so that a majority needs both ailing ones.
func ailingMajority() Scene {
	l := ailing()
	l.Ailments = append(l.Ailments,
		Ailment{Span: seconds(4, 6), Operator: 0, Fault: CutOff}, Ailment{Span: seconds(4, 6), Operator: 1, Fault: CutOff})
	return Scene{Name: "ailing-majority", Load: l, Goal: func(r *Report) error {
		return atLeast("the notes saved a second", r.Saved(5, 10)/5, ailingDisk/l.NoteSize/2)
	}}
}

// ailingNeeded cuts off one healthy operator, so that a majority needs one of the ailing two.
func ailingNeeded() Scene {
	s := ailingMajority()
	s.Name, s.Ailments = "ailing-needed", s.Ailments[:3]
	return s
}

func restartInTurn() Scene {
	l := ordinary(1000)
	l.Payments, l.Payroll, l.Polls, l.NoteSize = 0.95, 25, 0, 4*kib
	for i, operator := range []int{1, 2, 4} {
		l.Ailments = append(l.Ailments, Ailment{Span: seconds(2+5*i, 2), Operator: operator, Fault: Killed})
	}
	return Scene{Name: "restart-in-turn", Load: l, Goal: func(r *Report) error {
		return errors.Join(allSaved(r), atMost("the worst p99", r.WorstP99(0), 150*ms),
			atMost("the time to be level", slices.Max(r.Levels), 3*time.Second))
	}}
}

// oneSlowNode has two nodes to an operator, and one disk of the ten takes 60 operations a second.
func oneSlowNode() Scene {
	l := ordinary(400)
	l.Nodes, l.Desks = 2, 12
	l.Ailments = []Ailment{{Span: seconds(3, 6), Operator: 2, Node: 1, Fault: Slow, Machine: withDisk(0, 60)}}
	asUsualFrom := func(second int, r *Report) error {
		usual := max(r.Seconds[1].P99, r.Seconds[2].P99)
		return atMost("the worst p99", r.WorstP99(second), 2*usual)
	}
	return Scene{
		Name: "one-slow-node", Load: l,
		Goal: func(r *Report) error { return errors.Join(allSaved(r), asUsualFrom(4, r)) },
		Aim:  func(r *Report) error { return asUsualFrom(0, r) }, // in the fault's first second too, before clients have moved
	}
}

// crowdedSockets freezes two operators under many wallets.
func crowdedSockets() Scene {
	l := ordinary(300)
	l.Wallets, l.Polls, l.NoteSize = 1000, 1.5, kib
	l.Ailments = []Ailment{{Span: seconds(3, 7), Operator: 2, Fault: Paused}, {Span: seconds(3, 7), Operator: 4, Fault: Paused}}
	return Scene{Name: "crowded-sockets", Load: l, Goal: func(r *Report) error {
		return errors.Join(allSaved(r), atMost("the sockets of one wallet", r.SocketsOfOne, 3), atMost("all sockets", r.Sockets, 2*l.Wallets))
	}}
}

func allSaved(r *Report) error { return atMost("the count of unsaved notes", r.Unsaved, 0) }

func atMost[T int | time.Duration](what string, got, limit T) error {
	if got > limit {
		return fmt.Errorf("%s: %v, which is over %v", what, got, limit)
	}
	return nil
}

func atLeast(what string, got, limit int) error {
	if got < limit {
		return fmt.Errorf("%s: %d, which is under %d", what, got, limit)
	}
	return nil
}
