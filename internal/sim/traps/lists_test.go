package traps

import (
	"slices"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/protocol"
	"noterelay.example/noterelay/internal/protocol/catchup"
	"noterelay.example/noterelay/internal/protocol/placement"
)

// The lists look as if node 0.1 had retired, and operator 3 had restored an older backup. But it has just arrived, and has the only copy.
func TestThreeListsDoNotOutvoteTheOneThatHasASibling(t *testing.T) {
	s, n, spare := pairs(t)
	n[0].Steer(func(core *protocol.Core) { core.SetSiblings([]uint32{0}) })
	s.Run(ages)
	n[4].Crash()
	first, second := n[1].Snapshot(), n[2].Snapshot()
	each(knowsItsSibling, n[0], spare[0])
	s.Run(ages)
	n[3].Crash()
	move(n[0], spare[0])
	s.untilVoting(spare[0])
	owner := s.Writer()
	note := s.Save(spare[0], owner.Address)

	spare[0].Crash()
	spare[0].Place(0, catchup.Order{})
	n[0].Wipe()
	n[1].RollBack(first)
	n[2].RollBack(second)
	planner := placement.Planner{Grace: grace, Table: placement.NewTable(1), Joins: true}
	s.plan(n[0], &planner, map[uint32]placement.Member{0: {}})
	each(boot, n...)
	s.Run(2 * grace)
	if n[0].Replica(0).Current() {
		s.waiting(n[0], owner, note)
	}
	wait := n[0].Core.Waiting()
	s.want(unclaimed(n[0]) && wait != nil && slices.Equal(wait.Absent, []uint32{1}), "it waits, and names its sibling")
}

// The last that the peers heard from node 0.0 is that it votes. A node that has claimed only some shards names node 0 for the rest.
func TestAWrongLayoutDoesNotBringARetiredNodeBack(t *testing.T) {
	s, n, spare := pairs(t)
	each(knowsItsSibling, n[0], spare[0])
	s.Run(ages)
	for _, peer := range n[1:] {
		s.Cut(n[0], peer)
	}
	move(n[0], spare[0])
	s.untilVoting(spare[0])
	n[0].Crash()
	spare[0].Steer(func(core *protocol.Core) { core.SetSiblings([]uint32{1}) })
	s.Run(ages)

	spare[0].Wipe()
	for _, peer := range n[1:] {
		peer.SetHome(0, n[0].ID)
	}
	s.Run(ages)
	planner := placement.Planner{Self: 1, Grace: time.Hour, Table: placement.NewTable(1), Joins: true}
	s.plan(spare[0], &planner, map[uint32]placement.Member{1: {}})
	spare[0].Start()
	s.Until("it takes itself for alone, and votes", func() bool { return votes(spare[0]) })
}
