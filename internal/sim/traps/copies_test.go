package traps

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/outlook"
	"noterelay.example/noterelay/internal/protocol"
	"noterelay.example/noterelay/internal/protocol/catchup"
	"noterelay.example/noterelay/internal/protocol/host"
	"noterelay.example/noterelay/internal/protocol/lane"
	"noterelay.example/noterelay/internal/sim"
)

func TestAfterACleanStopANodeIsLevelOnlyWithWhatItMissed(t *testing.T) {
	s, n := five(t)
	w := s.Writer()
	s.Run(time.Second)
	s.stop(n[4])
	s.Commit(n[0], w, w.Next(nil))
	referees, pages := s.Hold(sim.Is[*wire.Record]), s.Hold(sim.Is[*wire.ChainState], sim.To(n[4]))
	n[4].Start()
	s.Run(100 * time.Millisecond)
	referees.Release()
	s.untilVoting(n[4])
	s.want(!n[4].Core.HasAll(), "it does not call itself level")
	pages.Stop()
	s.Until("it is level", n[4].Core.HasAll)
	s.want(n[4].Core.Certificate(w.Address).Number == 1, "it has what it missed")
}

func TestASourceKeepsItsCopyWhileItsHeirsArchiveFails(t *testing.T) {
	p, n := withPast(t, sim.Config{Nodes: 2})
	heir := p.Node(0, 1)
	move(n[0], heir)
	p.untilVoting(heir)
	for _, down := range []bool{true, false} {
		heir.Archive.Down = down
		p.Run(ages)
		var word host.Word
		for range 2 { // the first only asks
			n[0].Steer(func(core *protocol.Core) { word = core.Word(1, 0) })
			p.Run(100 * time.Millisecond)
		}
		p.want(word.Votes && word.MayOwe == down, "the heir vouches only for an archive that it has checked")
	}
}

// judge returns what the operators' tools make of the network.
func (s stage) judge() outlook.Network {
	health := make([]*wire.Health, s.Operators)
	for _, n := range s.All() {
		n.Steer(func(core *protocol.Core) {
			h := cmp.Or(health[n.ID.Operator], &wire.Health{Stance: new(wire.Stance)})
			h.Stance, h.ArchiveAiling = h.Stance.With(core.Stance()), h.ArchiveAiling || !core.Archive().Whole()
			health[n.ID.Operator] = h
		})
	}
	return outlook.Gather(s.Net, health)
}

func TestOperatorsThatGiveUpDisksAsSoonAsTheToolsAllowLoseNothing(t *testing.T) {
	for seed := range uint64(8) {
		p, _ := withPast(t, sim.Config{Nodes: 3})
		random, holders, given := rand.New(rand.NewPCG(seed, 0)), slices.Clone(p.N), 0
		for step := 0; given < 15; step++ {
			p.want(step < 3000, "the tools allow a disk to be given up, again and again")
			p.Run(time.Duration(random.IntN(400)) * time.Millisecond)
			operator := random.IntN(5)
			n := holders[operator]
			n.Archive.Delay, n.Archive.Down = time.Duration(random.IntN(600))*time.Millisecond, random.IntN(12) == 0
			if p.judge().Scarce(operator, wire.ShardSet{}.Others(p.Net)) > 0 {
				continue
			}
			p.Run(10 * time.Millisecond) // since the oracle sees only disks
			copies := slices.DeleteFunc(slices.Clone(holders), func(other *sim.Node) bool { return other == n || !votes(other) || other.Durable.Owes() != nil })
			p.want(len(copies) >= 3, "three others can read all history")
			p.Commit(copies[0], p.owner, p.owner.Next(nil))
			holders[operator] = p.giveUp(n, p.Node(operator, random.IntN(3)), random.IntN(4) == 0)
			given++
		}
		for _, n := range holders {
			*n.Archive = sim.Archive{Files: n.Archive.Files}
		}
		p.Run(2 * ages)
		each(p.remembers, holders...)
	}
}

// giveUp replaces a node's disk, and has an heir take its shard. That may be the node itself.
func (s stage) giveUp(n, heir *sim.Node, keepsArchive bool) *sim.Node {
	n.Wipe()
	if !keepsArchive {
		n.Archive.Files = sim.Files{}
	}
	n.Place(0, catchup.Order{})
	heir.Place(0, catchup.Order{Hold: true})
	n.Start()
	for _, viewer := range s.All() {
		viewer.SetHome(0, heir.ID)
	}
	return heir
}

func TestFourDurableCountersResumeThoughTwoDisksAreFull(t *testing.T) {
	s, n := durable(t)
	n[3].SetSpace(lane.Exhausted)
	n[4].SetSpace(lane.Exhausted)
	note := s.Save(n[0], s.Writer().Address)
	each(powerCut, n...)
	each(start, n[0], n[1], n[3], n[4])
	s.untilVoting(n[0], n[3], n[4])
	s.Run(ages)

	n[4].SetSpace(lane.Roomy)
	s.want(!n[4].Core.HasAll(), "with room again, it is not level until it has what it left out")
	s.Until("it is level", func() bool { return n[4].Core.HasAll() && n[4].Durable.Holds(note.ID) })
}

// The fourth runs and has the note. It cannot tell that the first disk is old, since it saves a peer's stamp only now and then.
func TestAMachineRestoredWithItsCounterMergesAllThatRunningPeersHold(t *testing.T) {
	s, n := durable(t)
	each(crash, n[3], n[4])
	machine, owner := imageMachine(n[0]), s.Writer()
	note := s.Save(n[0], owner.Address)
	each(powerCut, n...)
	restoreMachine(n[0], machine)
	s.Hold(sim.Is[*wire.Stale])
	slow := s.Hold(sim.From(n[1]), sim.Is[*wire.Runs])
	each(start, n[0], n[1], n[3], n[4])
	s.Run(5 * time.Second)
	s.want(!votes(n[0]) || !votes(n[3]) || !votes(n[4]), "no majority votes without the note")
	slow.Stop()
	s.untilVoting(n[0], n[3], n[4])
	n[1].Crash()
	s.waiting(n[0], owner, note)
}
