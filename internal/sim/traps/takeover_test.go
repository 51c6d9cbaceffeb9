package traps

import (
	"slices"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol"
	"noterelay.example/noterelay/internal/protocol/catchup"
	"noterelay.example/noterelay/internal/protocol/placement"
	"noterelay.example/noterelay/internal/sim"
)

const grace = 20 * time.Second

// covet runs the real planner on a spare node that hears no gossip from the shard's holder, node 0.
func (s stage) covet(spare *sim.Node) {
	planner := placement.Planner{Self: spare.ID.Index, Operator: spare.ID.Operator, Grace: grace, Table: placement.First(1, 1)}
	s.plan(spare, &planner, map[uint32]placement.Member{spare.ID.Index: {}})
}

// part cuts the link between two nodes, both ways.
func (s stage) part(a, b *sim.Node) {
	s.Cut(a, b)
	s.Cut(b, a)
}

func unclaimed(spare *sim.Node) bool { return spare.Durable.Shard(0).Last() == 0 }

func TestAnOutageGivesNoSiblingItsHoldersShard(t *testing.T) {
	s, n, spare := pairs(t)
	for _, node := range s.All() {
		s.Isolate(node)
	}
	each(s.covet, spare...)
	s.Run(2 * grace)
	s.Heal()
	s.Isolate(n[0]) // its packets come through last
	s.Run(grace / 2)
	s.want(unclaimed(spare[0]), "the sibling waits")
}

func TestAHolderThatServesIsNotReplaced(t *testing.T) {
	for name, cut := range map[string]func(s stage, holder, spare *sim.Node){
		"only its sibling hears it": func(s stage, holder, spare *sim.Node) {
			s.Isolate(holder)
			s.Mend(holder, spare)
			s.Mend(spare, holder)
		},
		"only its peers hear it": stage.part,
	} {
		t.Run(name, func(t *testing.T) {
			s, n, spare := pairs(t)
			cut(s, n[0], spare[0])
			s.covet(spare[0])
			s.Run(2 * grace)
			s.want(unclaimed(spare[0]), "the sibling waits")
		})
	}
}

func TestADeadHolderIsNamedAfterAPowerCutOfAll(t *testing.T) {
	s, n, spare := pairs(t)
	owner := s.Writer()
	note := s.Save(n[2], owner.Address)
	s.Converge()
	each(powerCut, s.All()...)
	each(start, n[1:]...)
	each(start, spare...)
	spare[0].Steer(func(core *protocol.Core) { core.SetSiblings([]uint32{0}) })
	s.covet(spare[0])
	s.Run(2 * grace)
	wait := spare[0].Core.Waiting()
	s.want(unclaimed(spare[0]) && wait != nil && slices.Equal(wait.Absent, []uint32{0}), "the sibling waits, and names it")

	n[0].Wipe()
	n[0].Start()
	s.untilVoting(n...)
	s.waiting(n[0], owner, note)
}

// The note's other two copies go with restored disks, which pass for ones that lost power.
func TestNoTimeoutGivesUpTheLastCopy(t *testing.T) {
	for name, takeOver := range map[string]func(s stage, spare *sim.Node){
		"the planner does not claim": stage.covet,
		"a claim does not vote": func(_ stage, spare *sim.Node) {
			spare.Steer(func(core *protocol.Core) { core.SetSiblings([]uint32{0}) })
			spare.Place(0, catchup.Order{Hold: true})
		},
	} {
		t.Run(name, func(t *testing.T) {
			s, n, spare := pairs(t)
			s.Run(ages)
			first, second := n[1].Snapshot(), n[2].Snapshot()
			s.saveOnThree(n[0], s.Writer())
			n[1].RollBack(first)
			n[2].RollBack(second)
			each(powerCut, s.All()...)
			s.Heal()
			each(start, n[1:]...)
			each(start, spare...)
			for _, node := range s.All() {
				misplace(node, spare[:1])
			}
			takeOver(s, spare[0])
			s.Run(2 * grace)
			s.want(!votes(n[3]), "nobody votes without the late node")
		})
	}
}

func TestFrozenSourcesDoNotGiveUpOnHeirsThatAreLate(t *testing.T) {
	s, n, spare := pairs(t)
	lastPage := s.Hold(func(p sim.Packet) bool {
		page, ok := p.Body.(*wire.Feed)
		return ok && page.Ticket != 0
	})
	for operator := range 3 {
		move(n[operator], spare[operator])
	}
	s.Until("three sources are frozen", func() bool { return !votes(n[0]) && !votes(n[1]) && !votes(n[2]) })
	each(crash, spare[:3]...)
	lastPage.Stop()
	for _, source := range n[:3] {
		planner := placement.Planner{Operator: source.ID.Operator, Grace: grace, Table: placement.First(1, 1), Known: []uint32{0, 1}}
		s.plan(source, &planner, map[uint32]placement.Member{0: {}})
	}
	s.Run(2 * grace)
	each(start, spare[:3]...)
	s.untilVoting(spare[:3]...)
}

// Each spare sees three voters, and claims before it can hear of the others' claims.
func TestThreeTakeoversAtOnceLeaveAMajoritySound(t *testing.T) {
	s, n, spare := pairs(t)
	owner := s.Writer()
	note := s.Save(n[0], owner.Address)
	claims := s.Hold(sim.Is[*wire.AskRecord])
	each(replace, spare[:3]...)
	s.Until("all three have claimed", func() bool { return !unclaimed(spare[0]) && !unclaimed(spare[1]) && !unclaimed(spare[2]) })
	for operator, holder := range n[:3] {
		holder.Outrank(0, spare[operator].Replica(0).Mine())
		holder.Place(0, catchup.Order{Hold: true, Once: true})
	}
	claims.Release()
	s.Run(ages)
	for operator := range n {
		s.want(votes(n[operator]) || votes(spare[operator]), "every operator votes")
	}
	s.waiting(n[4], owner, note)
}

func TestACleanRebootAtAnyStepOfAMoveNeedsNoOtherOperator(t *testing.T) {
	for name, who := range map[string][]int{"both": {0, 1}, "the source": {0}, "the target": {1}} {
		t.Run(name, func(t *testing.T) {
			for step := range 20 {
				s, n, spare := pairs(t)
				note := s.saveOnThree(n[0], s.Writer())
				s.Weather.Link.Least = 200 * time.Millisecond // so that a move outlasts a roll call
				table := placement.First(1, 1)
				for _, node := range []*sim.Node{n[0], spare[0]} {
					planner := placement.Planner{Self: node.ID.Index, Grace: placement.DefaultGrace, Table: table}
					s.plan(node, &planner, map[uint32]placement.Member{0: {Retiring: true}, 1: {}})
				}
				s.Until("the move begins", func() bool { return spare[0].Replica(0) != nil })
				s.Run(time.Duration(step) * 100 * time.Millisecond)
				for _, index := range who {
					node := s.Node(0, index)
					node.Stop(func() {
						node.PowerCut()
						s.After(time.Second, node.Start)
					})
				}
				s.Run(2 * ages)
				s.untilVoting(spare[0])
				s.want(spare[0].Durable.Holds(note.ID), "the heir has the note")
			}
		})
	}
}

func TestAnHeirNamesTheRefereesThatItsSourceLastHeard(t *testing.T) {
	s, n, spare := pairs(t)
	note := s.saveOnThree(n[0], s.Writer())
	stop := func(node *sim.Node) {
		node.Stop(node.PowerCut)
		s.Until("the node has stopped", func() bool { return !node.Up() })
	}
	s.Run(ages)
	stop(n[2])
	move(n[0], spare[0])
	s.untilVoting(spare[0])
	spare[0].Place(0, catchup.Order{Hold: true})
	each(stop, n[1], spare[0])
	each(start, spare[0], n[1], n[2])
	misplace(n[2], spare[:1])
	s.untilVoting(spare[0], n[1], n[2])
	s.want(spare[0].Durable.Holds(note.ID), "the heir has the note")
}

func TestAFrozenSourceThatRebootsStillLeavesACurrentShard(t *testing.T) {
	s, n, spare := pairs(t)
	note := s.saveOnThree(n[0], s.Writer())
	move(n[0], spare[0])
	s.Until("the source is frozen", func() bool { return n[0].Durable.Shard(0).Heir() != 0 })
	spare[0].Crash()
	boot(n[0])
	s.Run(moment)
	spare[0].Start()
	s.untilVoting(spare[0])
	s.want(spare[0].Durable.Holds(note.ID), "the heir has the note")
}

// The heir has lost its placement file, and no gossip tells it of the source. A claim would void its own ticket.
func TestAnHeirWithNoTableDoesNotClaimOverItsFrozenSource(t *testing.T) {
	s, n, spare := pairs(t)
	lastPage := s.Hold(func(p sim.Packet) bool {
		page, ok := p.Body.(*wire.Feed)
		return ok && page.Ticket != 0
	})
	move(n[0], spare[0])
	s.Until("the source is frozen", func() bool { return !votes(n[0]) })
	s.Isolate(n[0], spare[0])
	planner := placement.Planner{Self: 1, Grace: grace, Table: make(placement.Table, 1), Known: []uint32{0, 1}}
	s.plan(spare[0], &planner, map[uint32]placement.Member{0: {Retiring: true}, 1: {}})
	s.Run(ages)
	lastPage.Stop()
	planner.Table.Merge(placement.Holdings{{Epoch: n[0].Replica(0).Last()}})
	s.untilVoting(spare[0])
}

// All lose power, and node 0.0 its disk. Its settings name node 0.1, which stays off.
func TestAColdStartWaitsOnlyForASiblingThatHasNotRetired(t *testing.T) {
	for _, retired := range [][]uint32{{1}, nil} {
		s, n, spare := pairs(t)
		owner := s.Writer()
		note := s.Save(n[0], owner.Address)
		knowsItsSibling(n[0])
		s.Run(ages)
		n[0].Steer(func(core *protocol.Core) { core.SetSiblings([]uint32{0, 1}, retired...) })
		s.Run(2 * time.Second)
		each(powerCut, slices.Concat(n, spare)...)
		n[0].Wipe()
		planner := placement.Planner{Grace: grace, Table: placement.NewTable(1), Joins: true}
		s.plan(n[0], &planner, map[uint32]placement.Member{0: {}})
		each(start, n...)
		if retired != nil {
			s.untilVoting(n...)
			s.waiting(n[0], owner, note)
			continue
		}
		s.Run(2 * grace)
		wait := n[0].Core.Waiting()
		s.want(unclaimed(n[0]) && wait != nil && slices.Equal(wait.Absent, []uint32{1}), "it waits, and names its sibling")
	}
}

func TestThePeersTellAnOutrankedNodeWhoHasItsShard(t *testing.T) {
	s, n, spare := pairs(t)
	s.Isolate(n[0])
	n[0].Place(0, catchup.Order{})
	replace(spare[0])
	s.untilVoting(spare[0])
	spare[0].Crash()
	s.Heal()
	n[0].Outrank(0, spare[0].Durable.Shard(0).Mine())
	var successor uint32
	for range 2 { // the first time asks
		n[0].Steer(func(core *protocol.Core) { successor, _ = core.Successor(core.Shard(0)) })
		s.Run(moment)
	}
	s.want(successor == 1, "they name its sibling, which has died since")
}

func TestAnEmptyNodeBesideADeadHolderWaitsOneGrace(t *testing.T) {
	s, n, spare := pairs(t)
	boot(n[0])
	s.untilVoting(n[0]) // in an epoch that only the peers will know
	n[0].Crash()
	planner := placement.Planner{Self: 1, Grace: grace, Table: placement.NewTable(1), Known: []uint32{0, 1}}
	s.plan(spare[0], &planner, map[uint32]placement.Member{1: {}})
	s.Run(grace - time.Second)
	s.want(unclaimed(spare[0]), "it waits out the grace")
	s.Run(grace / 2)
	s.want(votes(spare[0]), "it waits no second grace")
}
