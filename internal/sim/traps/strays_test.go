package traps

import (
	"slices"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/lane"
	"noterelay.example/noterelay/internal/sim"
	"noterelay.example/noterelay/internal/sim/disk"
)

func bytesOf(files sim.Files) (sum int) {
	for _, data := range files {
		sum += len(data)
	}
	return sum
}

func TestANewStoreTakesOverTheOldOnesPacks(t *testing.T) {
	for name, lose := range map[string]func(n *sim.Node, old *disk.Image){
		"wiped":    func(n *sim.Node, _ *disk.Image) { n.Wipe() },
		"restored": (*sim.Node).RollBack,
	} {
		t.Run(name, func(t *testing.T) {
			p, n := withPast(t, sim.Config{})
			old := n[0].Snapshot()
			p.grow(p.owner, 20)
			p.untilCold(p.owner, 20)
			before := bytesOf(n[0].Archive.Files)
			p.Hold(sim.Is[*wire.AskPast])
			for range 2 {
				lose(n[0], old)
				n[0].Start()
				p.untilVoting(n[0])
				restart(n[0])
				p.Run(ages)
				p.want(whole(n[0]), "it has all, with no peer's help")
				p.remembers(n[0])
			}
			p.want(bytesOf(n[0].Archive.Files) < before*5/4, "it has stored only the hot history again")
			p.Converge()
		})
	}
}

func TestFiveLostStoresFindTheirHistoryBetweenTheirArchives(t *testing.T) {
	p, n := withPast(t, sim.Config{})
	p.grow(p.owner, 12)
	p.untilCold(p.owner, 12)
	archivesDown(true, n...)
	for i, node := range n {
		node.Archive.Files.Damage(node.Archive.Files.Packs()[i], 0.5)
		node.Wipe()
		node.Start()
		p.untilVoting(node)
	}
	archivesDown(false, n...)
	p.untilOwing(false, n...)
	each(p.remembers, n...)
}

func TestAnHeirOfASilentNodeTakesOverThePacksThatTheyShare(t *testing.T) {
	p, n := withPast(t, sim.Config{Nodes: 2})
	heir := p.Node(0, 1)
	n[0].Archive.Cramped, heir.Archive = true, n[0].Archive
	n[0].Crash()
	replace(heir)
	p.untilVoting(heir)
	p.untilOwing(false, heir)
	p.Run(moment)
	p.want(heir.Durable.Owes() == nil, "it can read all history")
}

func TestAPassThatFindsNoRoomDropsWhatIsArchived(t *testing.T) {
	p, n := withPast(t, sim.Config{})
	tiers := func() (dropped, archived uint64) { return n[0].Durable.Tiers(p.owner.Address) }
	for range 4 {
		p.Commit(n[0], p.owner, p.owner.Next(nil))
	}
	last := p.owner.Last.Number
	p.Until("those are archived", func() bool { _, archived := tiers(); return archived == last })
	n[0].Archive.Full, n[0].Archive.Cramped = true, true
	p.grow(p.owner, 4)
	dropped, _ := tiers()
	p.want(dropped == last && n[0].Core.Archive().Trouble != nil, "the store gives their room back, and the node tells of its archive")
	*n[0].Archive = sim.Archive{Files: n[0].Archive.Files}
	p.untilCold(p.owner, last+1)
	p.remembers(n[0])
}

func TestANodeWithNoRoomForHistoryStillFreesTheNotesThatThatConsumed(t *testing.T) {
	s, n := fiveWith(t, sim.Config{HotWindow: hotWindow})
	owner, notes := s.drainedWithout(n[4], 40)
	n[4].Archive.Cramped = true
	n[4].Start()
	n[4].SetSpace(lane.Critical)
	s.Run(ages)
	s.want(owes(n[4]), "it has stored none of that history")
	s.want(!slices.ContainsFunc(ids(notes), n[4].Durable.Holds), "it has deleted the notes")
	s.waiting(n[4], owner)
}

// drainedWithout has a mailbox filled, and then emptied long before a node that is stopped meanwhile can hear of it.
func (s stage) drainedWithout(absent *sim.Node, count int) (owner *sim.Writer, notes []format.Note) {
	owner = s.Writer()
	for range count {
		notes = append(notes, s.Save(s.N[0], owner.Address))
	}
	s.Run(moment)
	absent.Crash()
	s.Commit(s.N[0], owner, owner.Next(s.Fetch(s.N[0], owner.Client)))
	s.grow(owner, 6)
	s.Run(ages)
	return owner, notes
}

func TestOneSearchJudgesManyNotesOfASkippedDrain(t *testing.T) {
	s, n := fiveWith(t, sim.Config{HotWindow: hotWindow})
	_, notes := s.drainedWithout(n[4], 400)
	n[4].Start()
	s.untilOwing(true, n[4])
	s.untilOwing(false, n[4])
	s.Run(4 * time.Second)
	s.want(!slices.ContainsFunc(ids(notes), n[4].Durable.Holds), "it has deleted them all")
}

func TestAShardThatReturnsFindsItsHistoryWhereItLeftIt(t *testing.T) {
	p, n := withPast(t, sim.Config{Nodes: 2})
	p.grow(p.owner, 20)
	p.Run(ages)
	other, before := p.Node(0, 1), bytesOf(n[0].Archive.Files)
	for _, way := range [][2]*sim.Node{{n[0], other}, {other, n[0]}} {
		move(way[0], way[1])
		p.untilVoting(way[1])
		way[0].Erase(0)
		p.Run(ages)
		restart(way[0])
	}
	p.want(bytesOf(n[0].Archive.Files) < before*5/4, "it has stored only the hot history again")
	p.remembers(n[0])
}
