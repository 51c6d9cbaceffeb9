package traps

import (
	"fmt"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/clientcore/pool"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/sim"
)

// visitor returns a new process of a wallet that makes sealed visits.
func (s stage) visitor(doors sim.Doors, operators ...int) *sim.Process {
	p := s.process(s.NewKey(), 2*time.Second, operators...)
	p.Doors = doors
	return p
}

// regular returns what a wallet knows after a visit to each operator.
func (s stage) regular() sim.Doors {
	doors := sim.Doors{}
	for operator := range s.N {
		verdict := s.post(s.visitor(doors, operator))
		s.want(verdict.Err == nil, fmt.Sprint("a first visit is saved: ", verdict.Err))
	}
	return doors
}

func TestACopyOfAVisitIsNeverTaken(t *testing.T) {
	s, n := five(t)
	doors := s.regular()
	var recorded *sim.Visit
	s.Eavesdrop = func(v *sim.Visit) { recorded = v }
	each((*sim.Node).Crash, n[2], n[3], n[4])
	s.Run(3 * time.Second)
	verdict := s.post(s.visitor(doors, 0))
	s.want(verdict.Err != nil && !verdict.Doubt, "with no majority, it is refused")
	each((*sim.Node).Start, n[2], n[3], n[4])
	for range 40 {
		for _, node := range n {
			s.Guard(func() { recorded.Replay(node) })
		}
		s.Run(time.Second)
	}
	s.want(s.Counts["visit rebuffed"] == 200, "each copy is rebuffed")
}

func TestARebuffedVisitIsInDoubtSinceACopyMayPass(t *testing.T) {
	s, n := five(t)
	p := s.visitor(s.regular(), 0, 1)
	p.Misdates = 20 * time.Second
	var first *sim.Visit
	s.Eavesdrop = func(v *sim.Visit) {
		if first == nil {
			first = v
		}
	}
	each((*sim.Node).Crash, n[2], n[3], n[4])
	s.Run(3 * time.Second)
	verdict := s.post(p)
	each((*sim.Node).Start, n[2], n[3], n[4])
	s.Run(12 * time.Second)
	s.Guard(func() { first.Replay(n[0]) })
	s.Run(3 * time.Second)
	s.want(s.Counts["copy of a visit let in"] == 1, "the packet that was too early passes later")
	s.want(verdict.Doubt, "it was in doubt")
}

func TestAReturningWalletPassesAFrozenOperator(t *testing.T) {
	s, n := five(t)
	doors := s.regular()
	s.Run(time.Second)
	n[0].Pause()
	began := s.Now
	s.want(s.post(s.visitor(doors, 0, 1)).Err == nil, "it is saved")
	s.want(s.Now-began < 60*time.Millisecond, "it leaves a frozen operator as soon as a newcomer would")
}

func TestAReturningWalletIsRefusedPastFrozenAndRestartedOperators(t *testing.T) {
	s, n := five(t)
	doors := s.regular()
	each((*sim.Node).Pause, n[2], n[3], n[4])
	each((*sim.Node).RestartGateway, n[0], n[1])
	s.Run(3 * time.Second)
	for first := range n {
		verdict := s.post(s.visitor(doors, first, (first+1)%5, (first+2)%5, (first+3)%5, (first+4)%5))
		s.want(verdict.Err != nil && !verdict.Doubt, fmt.Sprint("it is refused if it begins at operator ", first))
	}
}

// Wallets that are shown wrong times visit while nodes and gateways restart and the majority comes and goes.
// An eavesdropper sends each visit again, to any node, ahead of the wallet or long after it.
func TestVisitsUnderReplaysAndRestartsAreNeverFalselyRefused(t *testing.T) {
	counts := map[string]int{}
	for seed := range uint64(12) {
		s, n := fiveWith(t, sim.Config{Seed: seed})
		wallets := []sim.Doors{s.regular(), s.regular(), {}}
		s.Weather.Link.Spread = 5 * time.Millisecond
		s.Eavesdrop = func(v *sim.Visit) {
			for _, within := range []time.Duration{3 * time.Millisecond, time.Second, 40 * time.Second} {
				s.After(s.Within(within), func() { v.Replay(v.Node()) })
				s.After(s.Within(within), func() { v.Replay(n[s.Rand.IntN(len(n))]) })
			}
		}
		for range 150 {
			s.upset(n[s.Rand.IntN(len(n))])
			s.visitOnce(wallets[s.Rand.IntN(len(wallets))], counts)
			s.Run(300 * time.Millisecond)
		}
		s.Run(45 * time.Second)
		s.Converge()
		counts["rebuffed"] += s.Counts["visit rebuffed"]
		counts["copied"] += s.Counts["copy of a visit let in"]
	}
	for _, outcome := range []string{"saved", "refused", "in doubt", "rebuffed", "copied"} {
		if counts[outcome] < 20 {
			t.Errorf("too few visits were %s to show anything: %v", outcome, counts)
		}
	}
}

// upset may crash or pause a node for a while, or restart its gateway.
func (s stage) upset(n *sim.Node) {
	switch {
	case !n.Up() || n.Stuck():
	case s.Chance(0.15):
		n.Crash()
		s.After(s.Within(10*time.Second), n.Start)
	case s.Chance(0.05):
		n.Pause()
		s.After(s.Within(15*time.Second), n.Resume)
	case s.Chance(0.1):
		n.RestartGateway()
	}
}

// visitOnce sends a note from a new process, and tells the oracle what becomes of it.
func (s stage) visitOnce(doors sim.Doors, counts map[string]int) {
	p := s.visitor(doors, s.Rand.Perm(len(s.N))...)
	if s.Chance(0.15) {
		p.Misdates = s.Within(time.Minute) - 30*time.Second
	}
	notes := []format.Note{s.NewNote(p.Key.Address(), 0)}
	p.Operators(func(operators *pool.Pool) {
		operators.Post(notes, false, func(_ int, v pool.Verdict) {
			switch {
			case v.Err == nil:
				counts["saved"]++
				s.Oracle.NoteSaved(notes[0].ID)
			case v.Doubt:
				counts["in doubt"]++
			default:
				counts["refused"]++
				s.Oracle.NoteRefused(&notes[0])
			}
			s.After(0, p.Kill)
		})
	})
}
