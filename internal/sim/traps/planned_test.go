package traps

import (
	"testing"
	"time"

	"noterelay.example/noterelay/internal/protocol"
	"noterelay.example/noterelay/internal/protocol/catchup"
	"noterelay.example/noterelay/internal/protocol/placement"
	"noterelay.example/noterelay/internal/sim"
)

// gossipTime is less than a node waits for news of a rival.
const gossipTime = 8 * time.Second

// planWithoutNews runs the real planner on a node that takes itself for the shard's holder, and never hears otherwise.
// It takes these siblings to be alive.
func (s stage) planWithoutNews(n *sim.Node, siblings ...*sim.Node) {
	planner := placement.Planner{Self: n.ID.Index, Operator: n.ID.Operator, Grace: placement.DefaultGrace, Table: placement.First(1, 1)}
	members := map[uint32]placement.Member{n.ID.Index: {}}
	for _, sibling := range siblings {
		members[sibling.ID.Index] = placement.Member{Retiring: true} // so that the shard is wanted where it is
	}
	s.plan(n, &planner, members)
}

// plan leaves a node's orders to a planner, whose members never change.
func (s stage) plan(n *sim.Node, planner *placement.Planner, members map[uint32]placement.Member) {
	n.Place(0, catchup.Order{})
	var step func()
	step = func() {
		n.Steer(func(core *protocol.Core) { planner.Step(s.Now, members, core) })
		s.After(200*time.Millisecond, step)
	}
	step()
}

// The other four have lost power, so none of them votes until the fifth has answered.
func (s stage) outrankByOwnLostDisk(siblings ...*sim.Node) {
	boot(s.N[0])
	s.untilVoting(s.N[0]) // in an epoch that its operator's table never hears of
	s.N[0].Wipe()
	each(boot, s.N...)
	s.planWithoutNews(s.N[0], siblings...)
	began := s.Now
	s.untilVoting(s.N...)
	s.want(s.Now-began < 2*time.Second, "all vote within two simulated seconds")
}

func TestANodeDoesNotWaitForARivalThatIsItsOwnLostDisk(t *testing.T) {
	s, _, spare := pairs(t)
	s.outrankByOwnLostDisk(spare[0])
}

func TestALoneNodeThatThePeersNeedWaitsForNoRival(t *testing.T) {
	s, _ := five(t)
	s.outrankByOwnLostDisk()
}

func TestAnOutrankedNodeSparesASiblingThatVotes(t *testing.T) {
	// In each, the spare replaces the holder, which then comes back.
	for name, fault := range map[string]func(s stage, holder, spare *sim.Node, replaced func()){
		"it says that it votes": func(s stage, holder, spare *sim.Node, replaced func()) {
			holder.Wipe()
			replaced()
			holder.Start()
			s.planWithoutNews(holder, spare)
		},
		"it does not answer": func(s stage, holder, spare *sim.Node, replaced func()) {
			holder.Wipe()
			s.Hold(sim.From(holder), sim.To(spare))
			replaced()
			holder.Start()
			s.planWithoutNews(holder, spare)
		},
		"no sibling is known yet": func(s stage, holder, _ *sim.Node, replaced func()) {
			holder.Wipe()
			replaced()
			holder.Start()
			s.planWithoutNews(holder)
		},
		"it joined during a pause": func(s stage, holder, _ *sim.Node, replaced func()) {
			s.planWithoutNews(holder, s.Node(0, 2))
			holder.Pause()
			replaced()
			holder.Resume()
			s.Offer(holder, s.NewNote(s.Writer().Address, 0))
		},
	} {
		t.Run(name, func(t *testing.T) {
			s, n := fiveWith(t, sim.Config{Nodes: 3})
			spare := s.Node(0, 1)
			fault(s, n[0], spare, func() {
				replace(spare)
				s.untilVoting(spare)
			})
			s.Run(gossipTime)
			s.want(!hasEpoch(n[0]) && votes(spare), "the sibling still votes")
		})
	}
}

func hasEpoch(n *sim.Node) bool { return n.Replica(0) != nil && n.Replica(0).Mine() != 0 }

// The table is saved later than the store, so after a crash it can name a node that has handed its shard on.
func TestASourceWithAnOldTableDoesNotClaimWhatItHasHandedOn(t *testing.T) {
	s, n, spare := pairs(t)
	owner := s.Writer()
	each(crash, n[3], n[4])
	note := s.Save(n[0], owner.Address)
	move(n[0], spare[0])
	s.untilVoting(spare[0])
	n[0].Erase(0)
	s.Run(moment)
	each(crash, n[0], spare[0])
	n[0].Start()
	s.planWithoutNews(n[0], spare[0])
	s.Run(2 * placement.DefaultGrace)
	s.want(!hasEpoch(n[0]), "it waits for its silent sibling")
	spare[0].Start()
	s.waiting(spare[0], owner, note, s.Save(spare[0], owner.Address))
}

// Operators take turns to follow pins. The others have no reason to move a shard that this one's new node is due.
func TestANewNodeWaitsForNoTurnBecauseOfPins(t *testing.T) {
	for name, pinsFirst := range map[string]bool{"the pins come first": true, "the node comes first": false} {
		t.Run(name, func(t *testing.T) {
			s, n, spare := pairs(t)
			for operator := range n {
				move(n[operator], spare[operator])
				s.untilVoting(spare[operator])
			}
			added, holder := n[4], spare[4]
			holder.Place(0, catchup.Order{})
			table := placement.Table{{Epoch: holder.Replica(0).Mine(), Node: 1, Current: true}}
			planner := placement.Planner{Operator: 4, Grace: placement.DefaultGrace, Table: table}
			members := map[uint32]placement.Member{0: {Retiring: true}, 1: {}}
			plan := func(span time.Duration) {
				for end := s.Now + span; s.Now < end; s.Run(200 * time.Millisecond) {
					added.Steer(func(core *protocol.Core) {
						for operator := range uint8(len(n)) {
							core.SetHomes(operator, []uint32{1})
						}
						planner.Step(s.Now, members, core)
					})
				}
			}
			first := func() { planner.Pins = planner.Pins.Next([]uint32{1}, []uint32{1}) }
			second := func() { members[0] = placement.Member{} }
			if !pinsFirst {
				first, second = second, first
			}
			plan(time.Second)
			first()
			plan(time.Second)
			s.want(votes(holder), "nothing moves before the nodes have settled")
			second()
			plan(5 * time.Second)
			s.want(votes(added), "the new node has its shard in less than one turn")
		})
	}
}
