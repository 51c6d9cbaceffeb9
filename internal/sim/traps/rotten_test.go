package traps

import (
	"slices"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/sim"
)

func whole(n *sim.Node) bool { return n.Core.Archive().Whole() }

func TestAPackThatKeepsFailingIsFetchedAgain(t *testing.T) {
	p, n := withPast(t, sim.Config{})
	archivesDown(true, n[1:]...)
	n[0].Archive.Rotten = map[string]bool{}
	for _, name := range n[0].Archive.Files.Packs()[:3] {
		n[0].Archive.Rotten[name] = true
	}
	p.Until("it notices", func() bool { return !whole(n[0]) })
	p.Until("it owes that history", func() bool {
		p.want(!whole(n[0]), "it does not call its archive whole meanwhile")
		return owes(n[0])
	})
	archivesDown(false, n[1:]...)
	p.Until("it is whole", func() bool { return whole(n[0]) })
	p.remembers(n[0])
}

// With this window a glance comes at every tick of the keeper.
func TestGlancesAtALostArchiveDoNotHoldUpItsRepair(t *testing.T) {
	s, n := fiveWith(t, sim.Config{HotWindow: 4 * time.Second})
	s.grow(s.Writer(), 2)
	s.Run(ages)
	s.want(n[0].Core.Archive().Packs > 0, "it has archived the chain")
	n[0].Archive.Files = sim.Files{}
	s.Run(ages)
	s.want(whole(n[0]) && n[0].Durable.Owes() == nil, "it has all back")
}

func TestAReadThatFailsOnceLosesNoPack(t *testing.T) {
	p, n := withPast(t, sim.Config{})
	files := n[0].Archive.Files
	before := len(files)
	n[0].Archive.Files = sim.Files{"OWNER": []byte("a proxy's page")}
	p.cannotRead(n[0])
	n[0].Archive.Files = files
	p.Run(ages)
	p.want(whole(n[0]) && len(files) == before, "it stores nothing again")
}

func TestPacksThatFailedEverywhereAreTakenBackOnceTheyRead(t *testing.T) {
	p, n := withPast(t, sim.Config{})
	p.grow(p.owner, 30)
	p.Run(ages)
	for _, node := range n {
		node.Archive.Rotten, node.Archive.Cramped = map[string]bool{}, true
		for _, name := range node.Archive.Files.Packs()[2:] {
			node.Archive.Rotten[name] = true
		}
	}
	p.Run(3 * ages)
	p.untilOwing(true, n...)
	for _, node := range n {
		node.Archive.Rotten = nil
	}
	p.Run(6 * ages)
	p.untilOwing(false, n...)
	each(p.remembers, n...)
}

func TestKnownPacksThatFailForLongAreStoredTwice(t *testing.T) {
	p, n := withPast(t, sim.Config{})
	before := n[0].Archive.Files.Packs()
	n[0].Archive.Rotten = map[string]bool{}
	for _, name := range before {
		n[0].Archive.Rotten[name] = true
	}
	p.Until("it notices", func() bool { return !whole(n[0]) })
	p.Until("it is whole", func() bool { return whole(n[0]) })
	n[0].Archive.Rotten = nil
	p.Run(ages)
	files := n[0].Archive.Files
	p.want(!slices.ContainsFunc(before, func(name string) bool { return files[name] == nil }), "no pack is deleted")
	p.want(slices.ContainsFunc(files.Packs(), func(name string) bool { return !slices.Contains(before, name) }), "their history is in new ones too")
	p.remembers(n[0])
}
