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
)

// mayGiveUp asks for a while as the guards do, which have the archives looked at and the replicas compared.
func (s stage) mayGiveUp(operator int) bool {
	s.Run(6 * time.Second) // so that no earlier look at an archive counts
	asked := s.Now
	return s.says(func() bool {
		health := make([]*wire.Health, s.Operators)
		for _, n := range s.All() {
			n.Steer(func(core *protocol.Core) {
				h := cmp.Or(health[n.ID.Operator], &wire.Health{Stance: new(wire.Stance)})
				h.Stance = h.Stance.With(core.Stance()).With(&wire.Stance{Shaky: core.Uncompared(s.Now - asked)})
				h.ArchiveAiling = !core.GlanceAtArchive() || !core.Archive().Whole() || h.ArchiveAiling
				health[n.ID.Operator] = h
			})
		}
		s.Run(10 * time.Millisecond)
		return outlook.Gather(s.Net, health).Scarce(operator, wire.ShardSet{}.Others(s.Net)) == 0
	}, 2*time.Second)
}

// Each disk that goes may leave an archive that is empty and down, so that its node cannot know what it owes. Another node misses the latest write.
func TestGuardsCountOnlyCopiesThatHoldAllThatWasSaved(t *testing.T) {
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
