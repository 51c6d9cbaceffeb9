package traps

import (
	"slices"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol"
	"noterelay.example/noterelay/internal/protocol/catchup"
	"noterelay.example/noterelay/internal/sim"
)

func consent(n *sim.Node) { n.Steer(func(core *protocol.Core) { core.AgreeToMerge(time.Hour) }) }

func knowsItsSibling(n *sim.Node) {
	n.Steer(func(core *protocol.Core) { core.SetSiblings([]uint32{0, 1}) })
}

// A hoard is a note and a transition that only the first three operators have.
type hoard struct {
	w                *sim.Writer
	note             format.Note
	committed, rival *format.Transition
}

// hoardOnThree saves one, and keeps the other two from it for good: they are down until the three have stopped voting.
func (s stage) hoardOnThree() hoard {
	s.t.Helper()
	s.Run(2 * time.Second) // for the operators to see who votes
	each(crash, s.N[3:]...)
	h := hoard{w: s.Writer()}
	h.rival, h.committed = s.twin(h.w).Next(nil), h.w.Next(nil)
	s.Commit(s.N[0], h.w, h.committed)
	h.note = s.Save(s.N[0], h.w.Address)
	return h
}

func (s stage) survives(h hoard, via *sim.Node) {
	s.t.Helper()
	s.beaten(via, h.w, h.rival, h.committed)
	s.waiting(via, h.w, h.note)
}

// usurp has an empty node claim the shard of a sibling that is down, whatever placement would say.
func (s stage) usurp(holder, empty *sim.Node) {
	s.t.Helper()
	holder.Crash()
	holder.Place(0, catchup.Order{})
	empty.Place(0, catchup.Order{Hold: true})
	for operator := range s.N {
		s.Node(operator, 0).SetHome(0, empty.ID)
		s.Node(operator, 1).SetHome(0, empty.ID)
	}
	s.Until("it claims", func() bool { return empty.Replica(0) != nil && empty.Replica(0).Mine() != 0 })
}

// usurpedOnThree leaves the hoard on three nodes that are down, and whose empty siblings have claimed the shard.
func usurpedOnThree(t *testing.T) (s stage, n, spare []*sim.Node, h hoard) {
	s, n, spare = pairs(t)
	h = s.hoardOnThree()
	each(crash, n[:3]...)
	for i := range 3 {
		s.usurp(n[i], spare[i])
	}
	each(start, n[3:]...)
	s.Run(time.Second)
	return s, n, spare, h
}

func TestARecoveryMergesOutrankedReplicas(t *testing.T) {
	s, n, spare, h := usurpedOnThree(t)
	all := slices.Concat(n, spare)
	s.Isolate(n[:3]...)
	each(start, n[:3]...)
	for i := range 3 {
		n[i].Outrank(0, spare[i].Replica(0).Mine())
	}
	s.Heal()
	each(knowsItsSibling, all...)
	s.neverVotes(spare[0])
	each(consent, all...)
	s.untilVoting(spare[:3]...)
	s.survives(h, spare[0])
}

func TestARecoveryWaitsForAnAbsentNodeAndNamesIt(t *testing.T) {
	for _, remembered := range []bool{true, false} { // a node that has lost its disk hears of its sibling from the peers
		s, n, spare, h := usurpedOnThree(t)
		up := slices.Concat(n[3:], spare)
		if remembered {
			each(knowsItsSibling, up...)
		}
		each(consent, up...)
		s.neverVotes(spare[0])
		s.want(slices.Equal(spare[0].Core.Recovery().Absent, []uint32{0}), "it names the node")

		for i := range 3 {
			if i > 0 { // an empty disk gives the copy up
				n[i].Wipe()
			}
			n[i].Start()
		}
		s.neverVotes(spare[0])
		s.want(slices.Equal(spare[0].Core.Recovery().Unwilling, []uint32{0}), "it names the node that has not agreed")
		each(consent, n[:3]...)
		s.untilVoting(spare[:3]...)
		s.survives(h, spare[1])
	}
}

func TestConsentDoesNotCountForAPageFromBeforeIt(t *testing.T) {
	s, n, spare, h := usurpedOnThree(t)
	whole := n[0].Unplug() // its node runs on an empty disk at first, since no page is served while it is absent
	each(wipe, n[:3]...)
	each(start, n[:3]...)
	others := slices.Concat(n[1:], spare[1:])
	each(knowsItsSibling, slices.Concat(n, spare)...)
	each(consent, others...)
	s.neverVotes(spare[1]) // which has by now read the empty replica of operator 0

	pages := s.Hold(sim.Is[*wire.Feed], sim.From(spare[0]))
	n[0].Plug(whole)
	each(consent, n[0], spare[0])
	s.neverVotes(spare[1])
	pages.Release()
	s.untilVoting(spare[:3]...)
	s.survives(h, spare[1])
}

func TestARecoveryMergesHalfAMove(t *testing.T) {
	s, n, spare := pairs(t)
	h := s.hoardOnThree()
	tickets := s.Hold(func(p sim.Packet) bool {
		ask, asks := p.Body.(*wire.AskFeed)
		return asks && ask.Ticket != 0
	})
	move(n[0], spare[0])
	s.Until("the target has its copy", func() bool { return len(tickets.Held) > 0 })
	spare[0].Place(0, catchup.Order{})
	each(wipe, n[:3]...)
	n[0].Place(0, catchup.Order{Hold: true})
	each(start, n...)
	all := slices.Concat(n, spare)
	each(knowsItsSibling, all...)
	each(consent, all...)
	s.untilVoting(n...)
	s.survives(h, n[1])
}

// Only one disk is old here. The two claims count as lost disks too, but must not be.
func TestTheMergeAfterAPowerCutReadsOutrankedReplicas(t *testing.T) {
	for _, reader := range []int{0, 2} {
		s, n, spare := pairs(t)
		s.Run(2 * time.Second)
		each(crash, n[3:]...) // or they would know the disk for old
		old := n[2].Snapshot()
		h := s.hoardOnThree()
		each(powerCut, n...)
		n[2].RollBack(old)
		for i := range 2 {
			s.usurp(n[i], spare[i])
		}
		s.Isolate(n[:2]...)
		each(start, n[:2]...)
		for i := range 2 {
			n[i].Outrank(0, spare[i].Replica(0).Mine()+1<<32)
		}
		s.Heal()
		each(knowsItsSibling, slices.Concat(n[:2], spare)...)
		each(start, n[2:]...)
		voters := slices.Concat(spare[:2], n[2:])
		s.untilVoting(voters...)
		s.survives(h, voters[reader])
	}
}

func TestTheMergeAfterAPowerCutGoesOnWithoutADeadSibling(t *testing.T) {
	s, n, spare := pairs(t)
	h := s.hoardOnThree()
	each(powerCut, slices.Concat(n, spare)...)
	each(start, n...)
	each(knowsItsSibling, n...)
	s.untilVoting(n...)
	s.survives(h, n[4])
}

func TestARecoveryDoesNotWaitForANodeThatHandedItsShardOver(t *testing.T) {
	s, n, spare := pairs(t)
	note := s.Save(n[0], s.Writer().Address)
	move(n[0], spare[0])
	s.untilVoting(spare[0])
	s.Converge()
	s.Run(ages)
	n[0].Crash()
	holders := slices.Concat(spare[:1], n[1:])
	spare[0].Place(0, catchup.Order{Hold: true})
	each(wipe, holders[:3]...)
	each(start, holders...)
	each(consent, holders...)
	s.untilVoting(holders...)
	s.want(spare[0].Durable.Holds(note.ID), "it has the note back")
}

// movedUnseen leaves a hoard on node 0.1 alone, which is down. The shard moved there after the backups of operators
// 1 and 2, and while 3 and 4 were down. Node 0.0 has lost its disk. So no disk that runs has seen 0.1 vote.
func movedUnseen(t *testing.T, restart func(*sim.Node)) (s stage, n, spare []*sim.Node, h hoard) {
	s, n, spare = pairs(t)
	each(knowsItsSibling, n[0], spare[0])
	s.Run(ages)
	each(crash, n[3:]...)
	first, second := n[1].Snapshot(), n[2].Snapshot()
	move(n[0], spare[0])
	s.untilVoting(spare[0])
	h = hoard{w: s.Writer()}
	h.rival, h.committed = s.twin(h.w).Next(nil), h.w.Next(nil)
	s.Commit(spare[0], h.w, h.committed)
	h.note = s.Save(spare[0], h.w.Address)

	spare[0].Crash()
	spare[0].Place(0, catchup.Order{})
	n[0].Wipe()
	n[0].Place(0, catchup.Order{Hold: true})
	n[1].RollBack(first)
	n[2].RollBack(second)
	each(restart, n...)
	return s, n, spare, h
}

func TestARecoveryWaitsForANodeThatNoPeerSawVote(t *testing.T) {
	s, n, spare, h := movedUnseen(t, start)
	each(consent, n...)
	s.neverVotes(n[0])
	s.want(slices.Equal(n[0].Core.Recovery().Absent, []uint32{1}), "it names the node")
	spare[0].Start()
	consent(spare[0])
	s.untilVoting(n...)
	s.survives(h, n[1])
}

func TestTheMergeAfterAPowerCutWaitsForANodeThatNoPeerSawVote(t *testing.T) {
	s, n, spare, h := movedUnseen(t, boot)
	s.neverVotes(n[0])
	wait := n[0].Core.Waiting()
	s.want(wait != nil && slices.Equal(wait.Absent, []uint32{1}), "it names the node")
	spare[0].Start() // which knows the restored disks for old
	each(consent, slices.Concat(n, spare[:1])...)
	s.untilVoting(n...)
	s.survives(h, n[1])
}

// Operator 0 stands for a seat whose new holder has one empty node, where the old one's node 1 had the shard.
func TestASeatsNewHolderIsNamedAndGivesTheOldOnesNodeUpWithAnEmptyDisk(t *testing.T) {
	s, n, spare := pairs(t)
	owner := s.Writer()
	move(n[0], spare[0])
	s.untilVoting(spare[0])
	note := s.Save(spare[0], owner.Address)
	s.Run(ages)
	spare[0].Crash()
	n[0].Wipe()
	n[0].Place(0, catchup.Order{Hold: true})
	each(boot, n...)
	s.neverVotes(n[1])
	wait := n[1].Core.Waiting()
	s.want(wait != nil && wait.Withholding == wire.OperatorSet(0).With(0), "the others name the seat")
	spare[0].Wipe()
	spare[0].Place(0, catchup.Order{})
	spare[0].Start()
	s.untilVoting(n...)
	s.waiting(n[0], owner, note)
}

// To node 0, which has lost its disk, a rotated key looks like a new holder. But node 1 has the only copy.
func TestARecoveryWaitsForTheSilentNodeOfARotatedKey(t *testing.T) {
	s, n, spare := pairs(t)
	s.HandOver(0)
	n[0].TakeSeat()
	spare[0].TakeSeat()
	each(start, n[0], spare[0])
	s.untilVoting(n...)
	move(n[0], spare[0])
	s.untilVoting(spare[0])
	s.Run(ages)
	each(crash, n[3:]...)
	owner := s.Writer()
	note := s.Save(spare[0], owner.Address)

	spare[0].Crash()
	each(wipe, n[:3]...)
	n[0].Place(0, catchup.Order{Hold: true})
	each(start, n...)
	each(consent, n...)
	s.neverVotes(n[0])
	s.want(slices.Equal(n[0].Core.Recovery().Absent, []uint32{1}), "it names the node")
	spare[0].Start()
	consent(spare[0])
	s.untilVoting(n[1:]...)
	s.waiting(n[1], owner, note)
}

// A rotated key keeps its nodes. Node 1 has the shard, and node 0 is empty when two other operators lose power.
func TestAMergeWaitsForTheSilentNodeOfARotatedKey(t *testing.T) {
	for name, hasVoted := range map[string]bool{"that has voted": true, "that has not": false} {
		t.Run(name, func(t *testing.T) {
			s, n, spare := pairs(t)
			owner := s.Writer()
			knowsItsSibling(spare[0])
			move(n[0], spare[0])
			s.untilVoting(spare[0])
			note := s.Save(spare[0], owner.Address)
			s.Run(ages)
			s.HandOver(0)
			n[0].TakeSeat()
			spare[0].TakeSeat()
			if hasVoted {
				spare[0].Start()
				knowsItsSibling(spare[0])
				s.Run(ages)
				spare[0].Crash()
			}
			n[0].Wipe()
			n[0].Place(0, catchup.Order{Hold: true})
			each(boot, n[:3]...)
			s.neverVotes(n[1])
			wait := n[1].Core.Waiting()
			s.want(wait != nil && wait.Withholding == wire.OperatorSet(0).With(0), "the others name the seat")
			spare[0].Start()
			s.untilVoting(n[1:]...)
			s.waiting(n[1], owner, note)
		})
	}
}
