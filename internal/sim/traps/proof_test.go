package traps

import (
	"slices"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/protocol"
	"noterelay.example/noterelay/internal/protocol/pack"
	"noterelay.example/noterelay/internal/sim"
	"noterelay.example/noterelay/internal/testnet/try"
)

// passesGuard asks one node about its archive, until that has passed or is known not to be whole.
func (s stage) passesGuard(n *sim.Node) bool {
	asked, unlisted := s.Now, true
	s.want(s.RunUntil(5*time.Minute, func() bool {
		n.Steer(func(core *protocol.Core) { unlisted, _ = core.Unlisted(s.Now - asked) })
		return !unlisted
	}), "the guard has an answer")
	return whole(n)
}

func TestGuardsCountNoArchiveWithAnyOneDamagedPack(t *testing.T) {
	p, n := withPast(t, sim.Config{})
	for _, name := range n[0].Archive.Files.Packs() {
		p.want(p.passesGuard(n[0]) && n[0].Core.Archive().Unread == 0, "a sound archive is read whole, and passes")
		n[0].Archive.Files.Damage(name, 0.5)
		p.want(!p.passesGuard(n[0]), "a damaged archive does not pass")
		p.Until("it is mended", func() bool { return whole(n[0]) })
		p.Run(ages)
	}
	p.want(n[0].Durable.Owes() == nil, "it has all its history")
}

// Only a listing shows this. It is all that a guard has of the packs that it has no time to read.
func TestGuardsCountNoArchiveWithAPackOfAnotherSize(t *testing.T) {
	p, n := withPast(t, sim.Config{})
	files := n[0].Archive.Files
	for _, name := range files.Packs() {
		files[name] = append(slices.Clone(files[name]), 0)
		p.want(!p.passesGuard(n[0]), "a pack of another size does not pass")
		p.Until("it is mended", func() bool { return whole(n[0]) })
		p.Run(ages)
	}
}

func TestGuardsCountNoArchiveThatIgnoresRanges(t *testing.T) {
	p, n := withPast(t, sim.Config{})
	n[0].Archive.IgnoresRanges = true
	p.want(!p.passesGuard(n[0]), "an archive that gives no history does not pass")
	p.Run(ages)
	p.want(n[0].Core.Archive().Trouble != nil, "it is called failing")
}

func TestAGuardSaysHowMuchOfAnArchiveItHadNoTimeToRead(t *testing.T) {
	p, n := withPast(t, sim.Config{})
	w := p.Writer()
	for len(n[0].Archive.Files.Packs()) < 40 {
		p.Commit(n[0], w, w.Next(nil))
		p.Run(time.Second)
	}
	p.Run(ages)
	n[0].Archive.Delay = 3 * time.Second
	p.want(p.passesGuard(n[0]), "a slow archive passes")
	f := n[0].Core.Archive()
	p.want(f.Unread > 0 && f.Unread < f.Bytes, "a part is said to be unread")
}

// The note is all that a listing can go by, so it must outlast a restart and a full archive.
func TestADamagedPackIsCondemnedForAllWhoShareItsArchive(t *testing.T) {
	p, n := withPast(t, sim.Config{})
	archive := n[0].Archive
	name := archive.Files.Packs()[0]
	archive.Files.Damage(name, 0.5)
	archive.Full = true
	p.want(!p.passesGuard(n[0]), "a damaged archive does not pass")
	p.Run(ages)
	restart(n[0])
	archive.Full = false
	p.Until("it is mended", func() bool { return whole(n[0]) })

	other := pack.Open(archive.Files, p.Net, 0)
	packs := try.Value(other.Packs())
	damaged := packs[slices.IndexFunc(packs, func(p pack.Pack) bool { return other.Name(p.ID) == name }):][:1]
	p.want(len(try.Value(other.Missing(damaged))) == 1, "another's listing finds it")
	archive.Files.Damage(name, 0.5) // which flips the bit back, as a backup would
	p.want(len(try.Value(other.Missing(damaged))) == 0, "a pack that is restored counts again")
}
