package traps

import (
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/sim"
	"noterelay.example/noterelay/internal/sim/disk"
)

// comeBacks are the ways in which an old machine returns.
var comeBacks = map[string]func(*sim.Node, sim.Machine){
	"with its write counter": (*sim.Node).Plug,
	"after a reboot":         func(n *sim.Node, m sim.Machine) { n.Plug(m); boot(n) },
}

// goOnWithout marks the recovery while the first operator is down, and has the chain go on with the rival.
func (s stage) goOnWithout(h hoard) {
	s.t.Helper()
	s.N[0].Crash()
	s.markRecovery(s.N[1])
	s.Run(ages)
	s.Commit(s.N[1], h.w, h.rival)
}

// staysOut checks that a disk brings nothing back, even while its peers' word is delayed and it restarts.
func (s stage) staysOut(h hoard, comeBack func()) {
	s.t.Helper()
	silence := s.Hold(sim.Is[*wire.Record], sim.To(s.N[0]))
	comeBack()
	s.Run(ages)
	restart(s.N[0])
	s.Run(ages)
	silence.Stop()
	s.cleansed(s.N[0], h)
}

func TestADiskIsLeftOutThoughItsSuccessorHadALowerEpochAndMissedTheMark(t *testing.T) {
	for name, comeBack := range comeBacks {
		t.Run(name, func(t *testing.T) {
			s, n := five(t)
			h, old := s.restoreAll(s.hoardOnThree)
			s.goOnWithout(h)
			s.staysOut(h, func() { comeBack(n[0], old) })
		})
	}
}

// afterAMereClaim restores two operators, which resume on the word of an empty disk that never gets to vote.
func (s stage) afterAMereClaim() (hoard, sim.Machine) {
	s.t.Helper()
	n := s.N
	s.Run(2 * time.Second)
	images := []*disk.Image{n[1].Snapshot(), n[2].Snapshot()}
	h := s.hoardOnThree()
	old := n[0].Unplug()
	n[0].Wipe()
	n[1].RollBack(images[0])
	n[2].RollBack(images[1])
	s.lose(h)
	silence := s.Hold(sim.Is[*wire.Record], sim.To(n[0]))
	each(boot, n...)
	s.untilVoting(n[1:]...)
	s.goOnWithout(h)
	silence.Stop()
	return h, old
}

func TestADiskIsLeftOutThoughItsSuccessorOnlyClaimed(t *testing.T) {
	for name, comeBack := range comeBacks {
		t.Run(name, func(t *testing.T) {
			s, n := five(t)
			h, old := s.afterAMereClaim()
			s.staysOut(h, func() { comeBack(n[0], old) })
		})
	}
}

// restoreFour puts the other four back to images of one clean stop. They resume and mark that while the first is down.
// No other disk speaks for it. Meanwhile is part of the history that is given up.
func (s stage) restoreFour(meanwhile func()) hoard {
	s.t.Helper()
	n := s.N
	s.Run(2 * time.Second)
	s.stopWithMarks(n)
	var images []*disk.Image
	for _, node := range n[1:] {
		images = append(images, node.Snapshot())
	}
	each(start, n...)
	s.untilVoting(n...)
	meanwhile()
	h := s.hoardOnThree()
	each(crash, n...)
	s.lose(h)
	s.Oracle.ForgetLives()
	for i, image := range images {
		replay(n[1+i], image)
	}
	s.Oracle.ForgetLives() // those that the replays have just lost
	s.untilVoting(n[1:]...)
	s.goOnWithout(h)
	return h
}

func TestADiskIsLeftOutThoughItHadNoSuccessor(t *testing.T) {
	s, n := five(t)
	h := s.restoreFour(func() {})
	for _, node := range n[1:] { // which lifts their epochs above those that the first disk knows
		boot(node)
		s.untilVoting(node)
	}
	s.staysOut(h, n[0].Start)
}

// The others need its answer, since too few vote. It is erased only once they do.
func TestALeftOutDiskGivesNothingAfterAPowerCut(t *testing.T) {
	s, n := five(t)
	h, old := s.afterAMereClaim()
	each(boot, n[1:]...)
	pages := s.Hold(sim.Is[*wire.Feed], func(p sim.Packet) bool { return !sim.From(n[0])(p) })
	n[0].Plug(old)
	s.Run(ages)
	s.want(!gaveUp(n[0]) && n[0].Durable.Holds(h.note.ID), "nothing is erased")
	pages.Stop()
	s.untilVoting(n[1:]...)
	s.cleansed(n[0], h)
}

func TestALaterRebootHidesNoResumptionThatWasMarked(t *testing.T) {
	s, n := five(t)
	h, old := s.afterAMereClaim()
	s.stop(n[1:]...)
	each(boot, n[1:]...)
	s.untilVoting(n[1:]...)
	n[0].Plug(old)
	s.cleansed(n[0], h)
}

func TestADiskKeepsItsDataUnlessItMissedAResumptionAndItsMark(t *testing.T) {
	for name, miss := range map[string]func(s stage, n []*sim.Node){
		"it missed only the mark": func(s stage, n []*sim.Node) {
			each(boot, n...)
			s.untilVoting(n...)
			s.Run(ages)
			n[0].Crash()
			s.markRecovery(n[1])
		},
		"the mark came first": func(s stage, n []*sim.Node) {
			n[0].Crash()
			s.markRecovery(n[1])
			s.Run(ages)
			s.stop(n[1:]...)
			each(boot, n[1:]...)
			s.untilVoting(n[1:]...)
		},
		"it saw the merge": func(s stage, n []*sim.Node) {
			each(wipe, n[2:]...)
			each(start, n[2:]...)
			each(consent, n...)
			s.untilVoting(n...)
			s.Run(ages)
			n[0].Crash()
		},
	} {
		t.Run(name, func(t *testing.T) {
			s, n := five(t)
			s.Run(2 * time.Second)
			miss(s, n)
			s.Run(ages)
			n[0].Start()
			s.Run(ages)
			s.want(votes(n[0]) && !gaveUp(n[0]), "no copy is erased")
		})
	}
}

// afterAPrecaution saves a hoard. The other four then reboot and mark that, while the first is down.
func (s stage) afterAPrecaution() hoard {
	s.t.Helper()
	h := s.hoardOnThree()
	s.N[0].Crash()
	each(start, s.N[3:]...)
	s.Run(ages)
	s.stop(s.N[4])
	s.stop(s.N[1:4]...)
	each(boot, s.N[1:]...)
	s.untilVoting(s.N[1:]...)
	s.markRecovery(s.N[1])
	return h
}

func TestALeftOutDiskIsMergedIfTwoOthersAreLost(t *testing.T) {
	s, n := five(t)
	h := s.afterAPrecaution()
	each(wipe, n[1], n[2])
	each(start, n[:3]...)
	s.untilVoting(n...)
	s.want(!gaveUp(n[0]) && n[0].Core.Unvouched() != nil, "it is merged, and the nodes say so")
	s.survives(h, n[1])
}

func TestALeftOutDiskIsKeptUntilThreeOthersHaveCompared(t *testing.T) {
	s, n := five(t)
	h := s.afterAPrecaution()
	pages := s.Hold(sim.Is[*wire.Feed])
	s.markRecovery(n[1])
	n[0].Start()
	s.Run(ages)
	s.want(n[0].Replica(0).Suspect() && !gaveUp(n[0]), "nothing is erased")
	pages.Stop()
	s.untilVoting(n[0])
	s.want(gaveUp(n[0]), "then it is")
	s.survives(h, n[0])
}

// Two of four are enough to catch up from, and too few to compare under a mark.
func TestALeftOutDiskWaitsForNoComparisonThatItsVoteIsNeededFor(t *testing.T) {
	s, n := fiveWith(t, sim.Config{Operators: 4})
	s.Run(2 * time.Second)
	n[0].Crash()
	s.Run(ages)
	s.stop(n[1:]...)
	each(boot, n[1:]...)
	s.untilVoting(n[1:]...)
	s.Run(ages)
	n[3].Crash()
	n[1].Steer(raiseMark)
	s.Run(ages)
	n[0].Start()
	s.Until("it votes again", func() bool { return gaveUp(n[0]) && votes(n[0]) })
}

func TestDurableCountersLeaveNobodyOut(t *testing.T) {
	s, n := durable(t)
	s.Run(2 * time.Second)
	each(powerCut, n...)
	each(start, n[2:]...)
	s.untilVoting(n[2:]...)
	s.markRecovery(n[2])
	s.Run(ages)
	n[4].Crash()
	n[0].Start()
	s.Run(ages)
	s.want(votes(n[0]), "any three vote")
	s.Save(n[0], s.Writer().Address)
}
