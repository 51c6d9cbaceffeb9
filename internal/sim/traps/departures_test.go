package traps

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/protocol"
	"noterelay.example/noterelay/internal/sim"
	"noterelay.example/noterelay/internal/sim/disk"
	"noterelay.example/noterelay/internal/sim/scene"
)

// spread returns a stage whose operators each spread four shards over two nodes, and those nodes by operator.
func spread(t *testing.T) (stage, []*sim.Node) {
	s := stage{scene.New(t, sim.Config{Nodes: 2, Shards: 4}), t}
	s.Run(ages)
	s.showLinks()
	return s, slices.Clone(s.All())
}

// showLinks tells each node which others run. Real links do so even between nodes that share no shard.
func (s stage) showLinks() {
	s.Run(moment)
	for _, n := range s.All() {
		for _, peer := range s.All() {
			if !peer.Up() {
				n.Steer(func(core *protocol.Core) { core.Lose(peer.ID) })
			} else if peer != n {
				n.Steer(func(core *protocol.Core) { core.Alive(peer.ID) })
			}
		}
	}
	s.Run(moment)
}

func (s stage) leaveInTurn(nodes ...*sim.Node) {
	s.t.Helper()
	for _, n := range nodes {
		s.stop(n)
		s.showLinks()
	}
}

// restartWithoutHomes restarts a node. Like a real one, it is not told where the operators that are down keep their shards.
func (s stage) restartWithoutHomes(n *sim.Node) {
	restart(n)
	for operator := range s.Operators {
		if !s.Node(operator, 0).Up() && !s.Node(operator, 1).Up() {
			n.Steer(func(core *protocol.Core) { core.SetHomes(uint8(operator), nil) })
		}
	}
	s.Run(3 * time.Second)
	s.showLinks()
}

func (s stage) untilVotingInAll(nodes ...*sim.Node) {
	s.t.Helper()
	for _, n := range nodes {
		s.Until(n.String()+" votes", n.Voting)
	}
}

func TestTheLastThreeResumeInEveryShardAfterACrashBetweenStops(t *testing.T) {
	for name, order := range map[string][]int{
		"by operator":        {8, 9, 6, 7, 4, 5, 2, 3, 0, 1},
		"second nodes first": {9, 7, 5, 3, 1, 8, 6, 4, 2, 0},
		"mixed":              {8, 7, 6, 9, 4, 1, 2, 3, 5, 0},
	} {
		for stopped := 4; stopped < len(order); stopped++ {
			t.Run(fmt.Sprintf("%s, after %d stops", name, stopped), func(t *testing.T) {
				s, n := spread(t)
				owner := s.Writer()
				note := s.Save(n[0], owner.Address)
				var turns []*sim.Node
				for _, i := range order {
					turns = append(turns, n[i])
				}
				s.leaveInTurn(turns[:stopped]...)
				each(s.restartWithoutHomes, turns[stopped:]...)
				s.leaveInTurn(turns[stopped:]...)
				each(boot, n[:6]...)
				s.untilVotingInAll(n[:6]...)
				s.waiting(n[0], owner, note)
			})
		}
	}
}

func TestASavedOrderOfStopsDoesNotLaunderAnOldDisk(t *testing.T) {
	for _, taken := range []string{"before its stop", "after its stop"} {
		for name, comeBack := range map[string]func(*sim.Node){"a reboot": boot, "a restart": start} {
			t.Run("a copy from "+taken+", and "+name, func(t *testing.T) {
				s, n := spread(t)
				s.leaveInTurn(n[8], n[9], n[6], n[7], n[4], n[5], n[2], n[3])
				each(s.restartWithoutHomes, n[:2]...)
				images := []*disk.Image{n[0].Snapshot(), n[1].Snapshot()}
				s.leaveInTurn(n[:2]...)
				if taken == "after its stop" {
					images = []*disk.Image{n[0].Snapshot(), n[1].Snapshot()}
				}
				each(boot, n[:6]...)
				s.untilVotingInAll(n[:6]...)
				owner := s.Writer()
				note := s.Save(n[0], owner.Address)

				each(crash, n...)
				each(start, n[6:]...) // which lack the note
				for i, image := range images {
					n[i].RollBack(image)
				}
				for range 2 { // the second time after a clean stop, with the order at hand
					s.stop(n[:2]...)
					each(comeBack, n[:2]...)
					s.Run(ages)
					for _, old := range n[:2] {
						current, _ := old.Core.Progress()
						s.want(current == 0, old.String()+" does not vote")
					}
				}
				each(start, n...)
				s.untilVotingInAll(n...)
				each(crash, n[2:6]...)
				s.waiting(n[0], owner, note)
			})
		}
	}
}

func TestANodeDoesNotTakeASiblingForTheReplicaThatStayed(t *testing.T) {
	s, n := spread(t)
	s.leaveInTurn(n[4:]...)
	holders := slices.DeleteFunc(slices.Clone(n[:4]), func(n *sim.Node) bool { return !votes(n) })
	each(crash, holders...)
	s.restartWithoutHomes(holders[0])
	s.stop(holders[0])
	s.want(!holders[0].Durable.Shard(0).Marked(), "it leaves no mark")
}

func TestTheOrderOfStopsEndsWhenTheReplicasReturnOnOtherNodes(t *testing.T) {
	s, n, spare := pairs(t)
	s.Run(ages)
	s.stop(n[1:]...)
	s.showLinks()
	n[0].Crash()
	each(start, n[1:]...)
	s.untilVoting(n[1:]...)
	for operator := 1; operator < 5; operator++ {
		move(n[operator], spare[operator])
		s.untilVoting(spare[operator])
		s.Run(ages)
	}
	each(crash, n[1:]...)
	for _, heir := range spare[1:] {
		n[0].SetHome(0, heir.ID)
	}
	n[0].Start()
	s.Run(ages)
	s.Save(n[0], s.Writer().Address)
	s.Run(ages)

	each(crash, s.All()...)
	n[0].Start()
	s.stop(n[0])
	s.want(!n[0].Durable.Shard(0).Marked(), "it leaves no mark")
}

func TestTheOrderOfStopsEndsWhenTheNodesReturnAndSayNothingOfTheShard(t *testing.T) {
	s, n := five(t)
	s.Run(ages)
	s.stopInTurn(n[1:]...)
	s.Hold(sim.To(n[0]), func(p sim.Packet) bool { return len(p.Epochs) > 0 })
	each(start, n[1:]...)
	s.Run(ages)
	each(crash, n...)
	n[0].Start()
	s.stop(n[0])
	s.want(!n[0].Durable.Shard(0).Marked(), "it leaves no mark")
}
