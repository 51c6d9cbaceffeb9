package traps

import (
	"testing"

	"noterelay.example/noterelay/internal/protocol"
	"noterelay.example/noterelay/internal/protocol/catchup"
	"noterelay.example/noterelay/internal/protocol/placement"
	"noterelay.example/noterelay/internal/sim"
)

// A household is operator 0, whose first node has two loops and has lost its disk. Its second node is down. Two other
// operators have gone back to old disks, and all have lost power. So the second node has the only copy of a note.
type household struct {
	stage
	loops   []*sim.Node
	numbers []uint32 // of those
}

func newHousehold(t *testing.T) household {
	s, n := fiveWith(t, sim.Config{Nodes: 3, Loops: []int{2}})
	h, sibling := household{stage: s, loops: n[0].Mates()}, s.Node(0, 2)
	h.numbers = []uint32{h.loops[0].ID.Index, h.loops[1].ID.Index}
	for _, node := range []*sim.Node{h.loops[0], h.loops[1], sibling} {
		node.Steer(func(core *protocol.Core) { core.SetSiblings(append(h.numbers[:2:2], sibling.ID.Index)) })
	}
	s.Run(ages)
	first, second := n[1].Snapshot(), n[2].Snapshot()
	each(crash, n[3], n[4])
	move(n[0], sibling)
	s.untilVoting(sibling)
	s.Save(sibling, s.Writer().Address)

	sibling.Crash()
	sibling.Place(0, catchup.Order{})
	each((*sim.Node).Wipe, h.loops...)
	n[1].RollBack(first)
	n[2].RollBack(second)
	for _, loop := range h.loops {
		loop.Place(0, catchup.Order{})
	}
	each(boot, n...)
	return h
}

func TestEmptyLoopsDoNotClaimOnEachOthersWord(t *testing.T) {
	h := newHousehold(t)
	planner := &placement.Planner{Grace: grace, Table: placement.NewTable(1), Joins: true}
	members := map[uint32]placement.Member{h.numbers[0]: {}, h.numbers[1]: {}}
	h.plan(h.loops[1], planner.Mate(h.numbers[1]), members)
	h.plan(h.loops[0], planner, members)
	h.Run(2 * grace)
	h.want(unclaimed(h.loops[0]) && unclaimed(h.loops[1]), "they wait for the other node")
}

func TestAnEmptyLoopThatKnowsOnlyItsMateSparesNoSibling(t *testing.T) {
	h := newHousehold(t)
	h.loops[0].Steer(func(core *protocol.Core) { core.SetSiblings(h.numbers) })
	h.loops[0].Place(0, catchup.Order{Hold: true})
	h.Run(2 * grace)
	h.want(!votes(h.loops[0]), "it waits for the other node")
}
