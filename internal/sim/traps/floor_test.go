package traps

import (
	"testing"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/lane"
	"noterelay.example/noterelay/internal/sim"
)

// setSpace changes some disks, and lets the peers hear of it.
func (s stage) setSpace(space lane.Space, nodes ...*sim.Node) {
	each(func(n *sim.Node) { n.SetSpace(space) }, nodes...)
	s.Run(ages)
}

func laneOf(n *sim.Node) format.Lane {
	return format.Lane{Operator: n.ID.Operator, Epoch: format.FirstEpoch}
}

func committedAt(n *sim.Node, w *sim.Writer) uint64 { return n.Core.Certificate(w.Address).Number }

func TestNoOperatorTakesPaymentsWhileAMajorityIsFull(t *testing.T) {
	s, n := five(t)
	w, payee := s.Writer(), s.Writer()
	s.Claim(n[3], w)
	s.Save(n[3], payee.Address)
	s.setSpace(lane.Critical, n[:3]...)
	s.fails(w.Submit(n[3], s.twin(w).Next(nil, payee.Address)), wire.DiskFull)
	s.fails(s.Writer().Call(n[4], &wire.Claim{Claim: format.Claim{Counter: 1}}), wire.DiskFull)
	s.consumeAll(n[3], payee)

	s.setSpace(lane.Low, n[0])
	s.Commit(n[3], w, w.Next(nil, payee.Address))
}

func TestFullDisksThatAreNeededFetchWhatAReaderWaitsFor(t *testing.T) {
	for reader := range 4 {
		s, n := five(t)
		w := s.Writer()
		s.setSpace(lane.Critical, n[:2]...)
		note := s.Save(n[4], w.Address)
		n[4].Crash()
		s.Run(ages)
		s.want(n[0].Durable.Length(0, laneOf(n[4])) == 0, "nothing is fetched while nobody reads")
		s.waiting(n[reader], w, note)
		s.consumeAll(n[reader], w)
	}
}

func TestAFullDiskThatIsNotNeededStoresNeitherNotesNorHistory(t *testing.T) {
	s, n := five(t)
	busy := s.Writer()
	s.setSpace(lane.Critical, n[0])
	for range 5 {
		s.Save(n[1], busy.Address)
		s.consumeAll(n[1], busy)
	}
	s.Run(ages)
	s.want(n[0].Durable.Length(0, laneOf(n[1])) == 0 && committedAt(n[0], busy) == 0, "the full disk has not grown")
	s.fails(busy.Call(n[0], &wire.Fetch{}), wire.NotReady)

	n[0].SetSpace(lane.Roomy)
	s.Converge()
}

func TestAFullDiskLearnsOfWhatWasConsumedWhileItWasDown(t *testing.T) {
	s, n := five(t)
	busy, late := s.Writer(), s.Writer()
	s.Save(n[0], late.Address)
	s.setSpace(lane.Critical, n[0])
	n[0].Crash()
	s.Commit(n[1], busy, busy.Next(nil))
	s.consumeAll(n[1], late)
	s.Run(ages)
	n[0].Start()
	s.Run(ages)
	s.want(committedAt(n[0], late) == 1 && committedAt(n[0], busy) == 0, "it has fetched only the chain that frees room")

	restart(n[0])
	n[0].SetSpace(lane.Roomy)
	s.Converge()
}

func TestACatchUpThatLeftChainsOutNeverVotes(t *testing.T) {
	s, n := five(t)
	w := s.Writer()
	s.Commit(n[0], w, w.Next(nil))
	s.setSpace(lane.Critical, n[0])
	n[0].Wipe()
	n[0].Start()
	s.neverVotes(n[0])

	n[0].SetSpace(lane.Low)
	s.untilVoting(n[0])
	s.want(committedAt(n[0], w) == 1, "it has the chain")
}

func TestFullDisksResumeAfterAPowerCut(t *testing.T) {
	s, n := five(t)
	w := s.Writer()
	s.setSpace(lane.Critical, n[:2]...)
	note := s.Save(n[2], w.Address)
	s.setSpace(lane.Critical, n[2:]...)
	each((*sim.Node).PowerCut, n...)
	each((*sim.Node).Start, n...)
	s.untilVoting(n...)
	s.waiting(n[0], w, note)
	s.consumeAll(n[0], w)
}

func TestAnExhaustedDiskFetchesNoNotes(t *testing.T) {
	s, n := five(t)
	w := s.Writer()
	s.setSpace(lane.Exhausted, n[0])
	s.setSpace(lane.Critical, n[1])
	note := s.Save(n[4], w.Address)
	n[4].Crash()
	s.Run(ages)
	s.waiting(n[2], w, note)
	s.want(n[0].Durable.Length(0, laneOf(n[4])) == 0, "the last of its room is left to the transitions")
}

func TestAnExhaustedDiskFetchesNoLongHistoryThatFreesLittle(t *testing.T) {
	s, n := five(t)
	busy, quiet := s.Writer(), s.Writer()
	s.Save(n[1], quiet.Address)
	s.setSpace(lane.Critical, n[0])
	for range 100 {
		s.Commit(n[1], busy, busy.Next(nil))
	}
	each((*sim.Node).Crash, n[3:]...)
	s.setSpace(lane.Exhausted, n[0])
	for _, via := range n[:3] {
		busy.Call(via, &wire.Claim{Claim: format.Claim{Counter: 9}})
		s.Run(ages)
	}
	s.want(committedAt(n[0], busy) == 0, "the last of its room is left to the transitions that free more")
	s.consumeAll(n[1], quiet)

	n[0].SetSpace(lane.Roomy)
	each((*sim.Node).Start, n[3:]...)
	s.Converge()
}
