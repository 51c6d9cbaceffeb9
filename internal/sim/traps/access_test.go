package traps

import (
	"encoding/binary"
	"fmt"
	"slices"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol"
	"noterelay.example/noterelay/internal/protocol/access"
	"noterelay.example/noterelay/internal/sim"
	"noterelay.example/noterelay/internal/sim/scene"
	"noterelay.example/noterelay/internal/testnet/try"
)

// A revoking is a revocation under way. Its spread is nil until it ends.
type revoking struct {
	name   access.Name
	spread *access.Spread
}

func (s stage) startRevoking(n *sim.Node) *revoking {
	r := &revoking{name: access.Name{Operator: n.ID.Operator}}
	binary.BigEndian.PutUint64(r.name.ID[:], s.Rand.Uint64())
	n.Steer(func(core *protocol.Core) {
		err := core.Access().Revoke(access.Sign(s.Net, n.Key(), r.name), func(spread access.Spread) { r.spread = &spread })
		s.want(err == nil, "the revocation is taken")
	})
	return r
}

func (s stage) revoke(n *sim.Node) *revoking {
	s.t.Helper()
	r := s.startRevoking(n)
	s.Until("the revocation ends", func() bool { return r.spread != nil })
	return r
}

// revokeOnThree returns a token whose end the first three operators have saved. The other two stay down.
func (s stage) revokeOnThree() access.Name {
	s.t.Helper()
	each(crash, s.N[3], s.N[4])
	r := s.revoke(s.N[1])
	s.want(r.spread.Safe && slices.Equal(r.spread.Unconfirmed, []int{3, 4}), "three operators have saved the revocation")
	return r.name
}

// learn has a node learn as at its start. It fails the test if the node would then serve one of these tokens.
func (s stage) learn(n *sim.Node, ended ...access.Name) (serves func() bool) {
	learnt := false
	n.Steer(func(core *protocol.Core) {
		core.Access().Learn(func() {
			learnt = true
			if slices.ContainsFunc(ended, func(name access.Name) bool { return !core.Access().Has(name) }) {
				s.t.Errorf("%v serves a revoked token", n)
			}
		})
	})
	return func() bool { return learnt }
}

func (s stage) neverServes(serves func() bool) {
	s.t.Helper()
	s.Run(ages)
	s.want(!serves(), "the node waits for a majority")
}

func TestANodeThatMissedARevocationLearnsItFromAnyMajority(t *testing.T) {
	s, n := five(t)
	token := s.revokeOnThree()
	each(crash, n[0], n[1], n[2])
	each(start, n[3], n[4])
	serves := s.learn(n[3], token)
	s.neverServes(serves)
	n[2].Start()
	s.Until("it serves with two operators down", serves)
}

func TestANodeThatHoldsNoShardSpeaksForNobody(t *testing.T) {
	s, n := fiveWith(t, sim.Config{Nodes: 2})
	spare := s.Node(2, 1)
	spare.Crash()
	token := s.revokeOnThree()
	each(crash, n[0], n[1], n[2])
	each(start, spare, n[3], n[4])
	n[3].SetHome(0, spare.ID)
	serves, spareServes := s.learn(n[3], token), s.learn(spare, token)
	s.neverServes(serves)
	n[0].Start()
	s.Until("both serve", func() bool { return serves() && spareServes() })
}

func TestADiskThatMayBeOldSpeaksForNobody(t *testing.T) {
	s, n := five(t)
	backup := n[0].Snapshot()
	token := s.revokeOnThree()
	each(crash, n[1], n[2])
	n[0].RollBack(backup)
	n[0].PowerCut()
	each(start, n[0], n[3], n[4])
	s.neverServes(s.learn(n[3], token))
}

func TestAReplicaVotesOnlyWithItsPeersRevocations(t *testing.T) {
	s, n := five(t)
	token := s.revokeOnThree()
	n[0].Wipe()
	each(start, n[0], n[3], n[4])
	s.untilVoting(n[0])
	each(crash, n[1], n[2])
	s.Until("it serves", s.learn(n[3], token))
}

// The digests on envelopes would bring it the revocation by chance, so the answers are held.
func TestAReplicaThatGetsNoRevocationsDoesNotVote(t *testing.T) {
	s, n := five(t)
	token := s.revokeOnThree()
	n[0].Wipe()
	lists := s.Hold(sim.From(n[1], n[2]), isNotice(wire.TopicRevoked))
	each(start, n[0], n[3], n[4])
	s.Run(ages)
	each(crash, n[1], n[2])
	serves := s.learn(n[3], token)
	s.neverServes(serves)
	lists.Stop()
	each(start, n[1], n[2])
	s.untilVoting(n[0])
	s.Until("it serves", serves)
}

func isNotice(topic uint8) sim.Match {
	return func(p sim.Packet) bool {
		notice, is := p.Body.(*wire.Notice)
		return is && notice.Topic == topic
	}
}

func TestAShardMovesWithItsSourcesRevocations(t *testing.T) {
	s, n := fiveWith(t, sim.Config{Nodes: 2})
	token, target := s.revokeOnThree(), s.Node(2, 1)
	each(crash, n[0], n[1])
	move(n[2], target)
	s.untilVoting(target)
	n[2].Crash()
	each(start, n[3], n[4])
	n[3].SetHome(0, target.ID)
	s.Until("it serves", s.learn(n[3], token))
}

func TestAnOutrankedReplicaConfirmsNoRevocation(t *testing.T) {
	s, n := fiveWith(t, sim.Config{Nodes: 2})
	old, successor := n[0], s.Node(0, 1)
	s.Isolate(old)
	replace(successor)
	s.untilVoting(successor)
	s.Heal()
	each(crash, successor, n[3], n[4])
	s.Hold(func(p sim.Packet) bool { return !sim.Is[*wire.Notice](p) }) // so the old holder never hears of it
	r := s.revoke(old)
	s.want(votes(old) && !r.spread.Safe, "two voters make no revocation safe")
}

func TestARevocationIsSafeOnlyInEveryShard(t *testing.T) {
	s := stage{scene.New(t, sim.Config{Nodes: 2, Shards: 2}), t}
	each(crash, s.Node(2, 1), s.Node(3, 1))
	spread := s.revoke(s.N[0]).spread
	s.want(spread.Safe && slices.Equal(spread.Partial, []int{2, 3}), "three voters of each shard are enough")
	s.Node(4, 1).Crash()
	s.want(!s.revoke(s.N[0]).spread.Safe, "one shard's majority is not")
}

func TestAHungDiskHoldsUpNoRevocationAndConfirmsNone(t *testing.T) {
	s, n := five(t)
	for i, node := range n {
		node.Steer(func(core *protocol.Core) { core.Access().SetNeighbours([]wire.NodeID{n[(i+1)%5].ID}) })
	}
	s.Run(moment)
	each((*sim.Node).StallDisk, n[0], n[1], n[2])
	for range 2 {
		r := s.revoke(n[0])
		s.want(!r.spread.Safe, "only what is durable is confirmed")
		for _, node := range n {
			s.want(node.Core.Access().Has(r.name), node.String()+" bars the token")
		}
	}
}

func TestANodeThatIsNobodysContactHearsFromItsPartners(t *testing.T) {
	s := stage{scene.New(t, sim.Config{Nodes: 2, Shards: 2}), t}
	apart := s.Node(4, 1)
	for _, node := range []*sim.Node{s.Node(4, 0), s.Node(0, 0), s.Node(0, 1)} {
		s.Cut(node, apart)
		s.Cut(apart, node)
	}
	for _, node := range s.All() {
		node.Steer(func(core *protocol.Core) { core.Access().SetNeighbours(core.Access().WithPartners(nil)) })
	}
	s.Hold(sim.From(apart), isNotice(wire.TopicAskRevoked)) // or a digest on an envelope would make it ask
	r := s.revoke(s.N[0])
	s.Run(ages)
	s.want(r.spread.Safe && apart.Core.Access().Has(r.name), "a node that can save notes bars the token")
}

func TestLongListsSpreadThroughNeighboursAndThenRest(t *testing.T) {
	s, n := five(t)
	each(crash, n[2], n[3], n[4])
	const count = 300 // over a page
	for range count {
		s.startRevoking(n[0])
	}
	s.Run(ages)
	n[0].Crash()
	for i, node := range n[1:] {
		node.Start()
		node.Steer(func(core *protocol.Core) { core.Access().SetNeighbours([]wire.NodeID{n[1+(i+1)%4].ID}) })
	}
	s.Until("the last of the ring has them all", func() bool { return n[4].Core.Access().Len() == count })
	s.Run(ages)
	s.Hold(func(p sim.Packet) bool {
		if notice, ok := p.Body.(*wire.Notice); ok && notice.Topic == wire.TopicAskRevoked {
			t.Error("nodes that agree go on asking")
		}
		return false
	})
	s.Run(ages)
}

func TestAHandoverOutlivesItsFile(t *testing.T) {
	s, n := five(t)
	s.rotate(n[1])
	s.Save(n[0], s.Writer().Address)
	each(crash, n...)
	n[0].LoseHandoversFile()
	n[0].Start()
	s.want(n[0].Network().Generation() == 1, "the store has the handover")
}

// Two operators lose or restore disks, and any node crashes or is cut off.
func TestNoSafeRevocationIsMissedUnderRandomFaults(t *testing.T) {
	try.Long(t)
	for seed := range uint64(30) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s, n := fiveWith(t, sim.Config{Nodes: 2, Seed: seed})
			backup := n[0].Snapshot()
			var all []*revoking
			safe := func() (names []access.Name) {
				for _, r := range all {
					if r.spread != nil && r.spread.Safe {
						names = append(names, r.name)
					}
				}
				return names
			}
			for range 80 {
				switch node := s.All()[s.Rand.IntN(10)]; s.Rand.IntN(12) {
				case 0, 1:
					node.Crash()
				case 2:
					n[0].RollBack(backup)
				case 3:
					n[1].Wipe()
				case 4:
					s.Heal()
					s.Isolate(node, n[s.Rand.IntN(5)])
				case 5, 6, 7:
					all = append(all, s.startRevoking(node))
				default:
					for _, other := range s.All() {
						if !other.Up() && s.Chance(0.6) {
							other.Start()
							s.learn(other, safe()...)
						}
					}
				}
				s.Run(s.Within(2 * time.Second))
			}
			s.Heal()
			each(start, s.All()...)
			s.untilVoting(n...)
			all = append(all, s.revoke(n[2]))
			for _, node := range s.All() {
				s.Until("every node serves in the end", s.learn(node, safe()...))
			}
		})
	}
}
