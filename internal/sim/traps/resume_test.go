package traps

import (
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/catchup"
	"noterelay.example/noterelay/internal/sim"
)

// atRest is long enough for a chain to leave every node's memory.
const atRest = 3 * time.Second

func TestTheLastOwnerResumesItsTermWithNoPrepare(t *testing.T) {
	s, n := five(t)
	w := s.Writer()
	s.Commit(n[0], w, w.Next(nil))
	prepares := s.Hold(sim.Is[*wire.Prepare])
	s.Run(atRest)
	s.Commit(n[0], w, w.Next(nil))
	s.Run(atRest)
	s.Claim(n[0], w)
	s.Commit(n[0], w, w.Next(nil))
	s.want(len(prepares.Held) == 0, "no term was opened")
}

// leaveWithOne has an owner offer a transition that reaches only the second operator, which is then cut off.
func (s stage) leaveWithOne(owner *sim.Node, w *sim.Writer, t *format.Transition) {
	s.t.Helper()
	lost := s.Hold(sim.Is[*wire.Accept], sim.To(s.N[2:]...))
	w.Submit(owner, t)
	s.stored(t, s.N[1])
	s.Isolate(s.N[1])
	lost.Stop()
}

// outlasts commits a transition through an owner that has forgotten what it left with the second operator.
// If both were of one term, neither would outrank the other, and that operator would go on to commit its own.
func (s stage) outlasts(owner *sim.Node, w *sim.Writer, winner, forgotten *format.Transition) {
	s.t.Helper()
	s.noRepair()
	s.Hold(sim.Is[*wire.Commit], sim.From(owner))
	s.Commit(owner, w, winner)
	owner.Crash()
	s.Heal()
	s.beaten(s.N[1], w, forgotten, winner)
}

func TestARestartedOwnerDoesNotResumeItsTerm(t *testing.T) {
	s, n := five(t)
	w := s.Writer()
	s.goAhead(n[0], w)
	s.Commit(n[0], w, w.Next(nil))
	s.Run(atRest)
	forgotten := s.twin(w).Next(nil)
	n[0].StallDisk()
	s.leaveWithOne(n[0], w, forgotten)
	restart(n[0])
	s.outlasts(n[0], w, w.Next(nil), forgotten)
}

func TestAnOwnerThatLostItsReplicaDoesNotResumeItsTerm(t *testing.T) {
	s, n, spare := pairs(t)
	w := s.Writer()
	s.Commit(n[0], w, w.Next(nil))
	s.Run(atRest)
	forgotten := s.twin(w).Next(nil)
	s.leaveWithOne(n[0], w, forgotten)
	n[1].Pause() // so that it does not finish its tail
	untold := s.Hold(sim.From(n[0]))
	replace(spare[0])
	s.untilVoting(spare[0])
	n[0].Outrank(0, spare[0].Replica(0).Mine())
	s.Until("the old node stops", func() bool { return !votes(n[0]) })
	n[0].Erase(0)
	s.Run(moment)
	untold.Stop()

	spare[0].Crash()
	n[0].Place(0, catchup.Order{Hold: true}) // the same process, with a new replica
	s.untilVoting(n[0])
	n[1].Resume()
	s.outlasts(n[0], w, w.Next(nil), forgotten)
}

func TestAnOwnerThatMissedALaterTermOpensAnotherBeforeItRefuses(t *testing.T) {
	s, n := five(t)
	w := s.Writer()
	s.Commit(n[4], w, w.Next(nil))
	s.Run(atRest)
	s.noRepair()
	s.Isolate(n[4])
	s.Commit(n[0], w, w.Next(nil))
	s.Heal()
	s.Commit(n[4], w, w.Next(nil))
}

func TestAResumedTermYieldsToALaterOne(t *testing.T) {
	s, n := five(t)
	w := s.Writer()
	s.Commit(n[4], w, w.Next(nil))
	s.Run(atRest)
	s.noRepair()
	s.Isolate(n[4])
	loser, winner := s.twin(w).Next(nil), w.Next(nil)
	s.Commit(n[0], w, winner)
	s.Heal()
	s.fails(w.Submit(n[4], loser), wire.InDoubt)
	s.beaten(n[4], w, loser, winner)
}
