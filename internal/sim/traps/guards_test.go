package traps

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/outlook"
	"noterelay.example/noterelay/internal/protocol"
	"noterelay.example/noterelay/internal/sim"
	"noterelay.example/noterelay/internal/testnet/try"
)

// mayGiveUp is countsCopies once the nodes have had time to settle.
func (s stage) mayGiveUp(operator int) bool {
	s.Run(6 * time.Second)
	return s.countsCopies(operator)
}

// countsCopies asks for a while as the guards do, which have the archives listed and the replicas compared.
func (s stage) countsCopies(operator int) bool {
	asked := s.Now
	return s.says(func() bool {
		health := make([]*wire.Health, s.Operators)
		for _, n := range s.All() {
			n.Steer(func(core *protocol.Core) {
				h := cmp.Or(health[n.ID.Operator], &wire.Health{Stance: new(wire.Stance)})
				h.Stance = h.Stance.With(core.Stance()).With(&wire.Stance{Shaky: core.Uncompared(s.Now - asked)})
				unlisted, _ := core.Unlisted(s.Now - asked)
				h.ArchiveAiling = unlisted || !core.Archive().Whole() || h.ArchiveAiling
				health[n.ID.Operator] = h
			})
		}
		s.Run(10 * time.Millisecond)
		return outlook.Gather(s.Net, health).Scarce(operator, wire.ShardSet{}.Others(s.Net)) == 0
	}, 2*time.Second)
}

func TestGuardsCountNoArchiveThatLacksAnyOnePack(t *testing.T) {
	p, n := withPast(t, sim.Config{})
	p.want(len(n[0].Archive.Files.Packs()) > 2, "the history is in several packs")
	for turn := range len(n[0].Archive.Files.Packs()) {
		p.want(p.mayGiveUp(4), "whole archives count")
		for _, node := range n[:2] {
			packs := node.Archive.Files.Packs()
			delete(node.Archive.Files, packs[turn%len(packs)])
			node.Archive.Full = true // so that it is not mended meanwhile
		}
		p.want(!p.countsCopies(4), "an archive that lacks a pack does not count")
		n[0].Archive.Full, n[1].Archive.Full = false, false
		p.Run(ages)
	}
}

func TestAskersWhoKeepComingHoldUpNoListingOfASlowArchive(t *testing.T) {
	p, n := withPast(t, sim.Config{})
	n[0].Archive.Delay = time.Second
	asked, unlisted := p.Now, true
	p.Until("the first asker has its answer", func() bool {
		n[0].Steer(func(core *protocol.Core) {
			core.Unlisted(0)
			unlisted, _ = core.Unlisted(p.Now - asked)
		})
		return !unlisted
	})
	p.want(whole(n[0]), "the archive is whole")
}

// Each disk that goes may leave an archive that is empty and down, so that its node cannot know what it owes. Another node misses the latest write.
func TestGuardsCountOnlyCopiesThatHoldAllThatWasSaved(t *testing.T) {
	try.Long(t)
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			p, _ := withPast(t, sim.Config{Nodes: 3})
			random, holders := rand.New(rand.NewPCG(seed, 1)), slices.Clone(p.N)
			pick := func() *sim.Node { return holders[random.IntN(5)] }
			for step, given := 0, 0; given < 12; step++ {
				p.want(step < 300, "the tools allow a disk to be given up, again and again")
				p.untilVoting(holders...)
				writer, straggler, leaver := pick(), pick(), pick()
				pages := p.Hold(sim.To(straggler), sim.Is[*wire.Runs])
				p.Cut(writer, straggler)
				note := p.Save(writer, p.NewKey().Address())
				p.Heal()
				if p.mayGiveUp(int(leaver.ID.Operator)) {
					p.Run(10 * time.Millisecond) // since the oracle sees only disks
					copies := slices.DeleteFunc(slices.Clone(holders), func(n *sim.Node) bool {
						return n == leaver || !votes(n) || n.Durable.Owes() != nil || !n.Durable.Holds(note.ID)
					})
					p.want(len(copies) >= 3, "three others hold all that was saved")
					if random.IntN(2) == 0 {
						leaver.Archive.Files, leaver.Archive.Down = sim.Files{}, true
					} else {
						holders[leaver.ID.Operator] = p.giveUp(leaver, p.Node(int(leaver.ID.Operator), random.IntN(3)), false)
					}
					given++
				} else {
					n := pick()
					n.Archive.Down, n.Archive.Delay = false, time.Duration(random.IntN(300))*time.Millisecond
				}
				pages.Release()
			}
			for _, n := range holders {
				*n.Archive = sim.Archive{Files: n.Archive.Files}
			}
			p.Run(2 * ages)
			each(p.remembers, holders...)
		})
	}
}
