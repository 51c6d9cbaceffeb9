package traps

import (
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/host"
	"noterelay.example/noterelay/internal/sim"
	"noterelay.example/noterelay/internal/sim/scene"
)

// beginEmpty has a node lose its disk and its archive, and vote again.
func (s stage) beginEmpty(n *sim.Node) {
	s.t.Helper()
	n.Wipe()
	n.Archive.Files = sim.Files{}
	n.Start()
	s.untilVoting(n)
}

func TestAnOldKeptNoteHoldsOnlyItsOwnBlockInTheStore(t *testing.T) {
	s, n := fiveWith(t, sim.Config{HotWindow: hotWindow})
	desk := boundDesks(s.Scene, 2)[0]
	desk.Keep = &format.Keep{After: desk.Last.Number}
	var kept []format.Note
	for range 2 {
		kept = append(kept, s.Save(n[0], desk.Address))
		s.Commit(n[0], desk, desk.Next(s.Fetch(n[0], desk.Client)))
		s.lengthen(desk)
	}
	s.untilCold(desk, desk.Last.Number-10)
	archivesDown(true, n...)
	for _, node := range n[:4] { // the last catches up from those that have only skipped
		s.beginEmpty(node)
		page := scene.Reply[*wire.KeptPage](s.Scene, desk.Call(node, &wire.ReadKept{}))
		s.want(len(page.Parts) == 2 && page.Parts[0].Notes[0].ID == kept[0].ID && page.Parts[1].Notes[0].ID == kept[1].ID, "a standby gets both notes")
		if node == n[2] {
			s.Isolate(n[3], n[0], n[1], n[2])
		}
	}
	s.Heal()
	archivesDown(false, n...)
	desk.Keep = &format.Keep{After: desk.Last.Number}
	s.grow(desk, 4)
	s.Run(ages)
	for _, node := range n {
		s.want(node.Durable.Keys(host.TableTransition, 0) < 10, "once they are let go, so are their blocks")
	}
	s.Converge()
}

// lengthen commits enough transitions for two blocks.
func (s stage) lengthen(w *sim.Writer) {
	for range 300 {
		s.Commit(s.N[0], w, w.Next(nil))
	}
}

var smallBases = sim.Config{HotWindow: hotWindow, BaseOutputs: 1 << 10, Quota: 4 << 10}

// overfill makes more payments than the payee's mailbox and a small base hold.
func (s stage) overfill(payer, payee *sim.Writer) (paid []format.Note) {
	for range 3 {
		for range 20 {
			next := payer.Next(nil, payee.Address)
			s.Commit(s.N[0], payer, next)
			paid = append(paid, next.Outputs...)
		}
		s.lengthen(payer)
	}
	return paid
}

func (s stage) passOnWithNoArchive(payer *sim.Writer) {
	waiting := s.N[0].Durable.Keys(host.TableOutputs, 0)
	s.want(waiting > 20, "most payments wait for room")
	archivesDown(true, s.N...)
	for _, node := range s.N[:4] {
		s.beginEmpty(node)
		s.Run(moment)
		s.want(node.Durable.Keys(host.TableOutputs, 0) == waiting, "it holds them all")
		s.Commit(node, payer, payer.Next(nil))
	}
}

func TestWaitingPaymentsNeedNoArchiveAfterANoteFromTheFuture(t *testing.T) {
	s, n := fiveWith(t, smallBases)
	payer := s.Writer()
	s.postdated(payer.Address)
	s.Commit(n[0], payer, payer.Next(s.Fetch(n[0], payer.Client)))
	s.overfill(payer, s.Writer())
	s.untilCold(payer, 1)
	s.Run(4 * hotWindow)
	s.passOnWithNoArchive(payer)
}

func TestPaymentsThatFillManyBasesNeedNoArchive(t *testing.T) {
	s, n := fiveWith(t, smallBases)
	payer, payee := s.Writer(), s.Writer()
	paid := s.overfill(payer, payee)
	s.untilCold(payer, payer.Last.Number-10)
	s.passOnWithNoArchive(payer)
	n[4].Crash()
	got := map[format.NoteID]bool{}
	for range 60 {
		if runs := s.Fetch(n[0], payee.Client); len(runs) > 0 {
			s.Commit(n[0], payee, payee.Next(runs))
			for _, id := range ids(notesOf(runs)) {
				got[id] = true
			}
		}
		s.Run(5 * time.Second)
	}
	s.want(len(got) == len(paid), "all arrive")
}
