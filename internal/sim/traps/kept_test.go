package traps

import (
	"slices"
	"testing"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/host"
	"noterelay.example/noterelay/internal/protocol/lane"
	"noterelay.example/noterelay/internal/sim"
	"noterelay.example/noterelay/internal/sim/scene"
)

// keeper returns a writer that has all that it consumes kept.
func (s stage) keeper() *sim.Writer {
	w := s.Writer()
	w.Keep = new(format.Keep)
	return w
}

func (s stage) consumeAll(n *sim.Node, w *sim.Writer) {
	s.t.Helper()
	s.Commit(n, w, w.Next(s.Fetch(n, w.Client)))
}

// kept checks that a node gives these consumed notes in this order, and no others. It returns the count of pages.
func (s stage) kept(n *sim.Node, w *sim.Writer, want ...format.Note) (pages int) {
	s.t.Helper()
	var got []format.Note
	for from := (wire.KeptPlace{Number: 1}); from.Number > 0; pages++ {
		page := scene.Reply[*wire.KeptPage](s.Scene, w.Call(n, &wire.ReadKept{From: from}))
		for _, part := range page.Parts {
			got = append(got, part.Notes...)
		}
		from = page.Next
	}
	if !slices.EqualFunc(got, want, func(a, b format.Note) bool { return a.ID == b.ID }) {
		s.t.Fatalf("%v keeps %s, not %s", n, sim.Describe(ids(got)), sim.Describe(ids(want)))
	}
	return pages
}

func TestConsumedNotesAreKeptUntilTheChainLetsGo(t *testing.T) {
	s, n := five(t)
	w := s.keeper()
	first := s.Save(n[0], w.Address)
	s.consumeAll(n[0], w)
	second := s.Save(n[1], w.Address)
	s.consumeAll(n[0], w)
	s.Converge()
	s.waiting(n[2], w)
	s.kept(n[2], w, first, second)
	s.kept(n[2], s.Writer()) // and no other key sees them

	w.Keep.After = 1
	s.consumeAll(n[0], w)
	s.Converge()
	s.kept(n[3], w, second)

	w.Keep = nil
	s.consumeAll(n[0], w)
	s.Converge()
	s.kept(n[3], w)
	s.want(!n[3].Durable.Holds(second.ID) && n[3].Durable.Keys(host.TableEntry, 0) == 0, "nothing is left")
}

func TestKeptNotesOutliveEveryDiskThatHeldThem(t *testing.T) {
	s, n, spare := pairs(t)
	w := s.keeper()
	note := s.Save(n[0], w.Address)
	s.consumeAll(n[0], w)
	for _, node := range n {
		node.Wipe()
		node.Start()
		s.untilVoting(node)
		s.Converge()
	}
	for operator := range 3 {
		move(n[operator], spare[operator])
	}
	s.untilVoting(spare[:3]...)
	s.Converge()
	s.kept(spare[1], w, note)
}

func TestARunThatComesAfterItsCommitIsKept(t *testing.T) {
	s, n := five(t)
	w := s.keeper()
	repair := s.Hold(sim.Is[*wire.AskRuns])
	note := s.saveOnThree(n[0], w)
	s.consumeAll(n[0], w)
	s.Heal()
	s.Until("the commit spreads", func() bool { return n[4].Durable.Chain(w.Address).Committed == 1 })
	s.want(!n[4].Durable.Holds(note.ID), "the run has yet to")
	repair.Release()
	s.Converge()
	s.Isolate(n[0], n[1])
	s.kept(n[4], w, note)
}

func TestAnOperatorThatMissedKeptNotesStillGivesThem(t *testing.T) {
	s, n := five(t)
	w := s.keeper()
	note := s.saveOnThree(n[0], w)
	s.consumeAll(n[0], w)
	repair := s.Hold(sim.Is[*wire.AskRuns])
	s.Heal()
	s.Until("the commit spreads", func() bool { return n[4].Durable.Chain(w.Address).Committed == 1 })
	read := w.Call(n[4], &wire.ReadKept{})
	s.unanswered(read, "the read waits for the run")
	repair.Release()
	s.want(scene.Reply[*wire.KeptPage](s.Scene, read).Parts[0].Notes[0].ID == note.ID, "the read has the note")
}

func TestASharedRunIsKeptForTheLastTransitionThatNeedsIt(t *testing.T) {
	s, n := five(t)
	w := s.keeper()
	s.saved(s.Offer(n[0], s.NewNote(w.Address, 0), s.NewNote(w.Address, 0)))
	run := s.Fetch(n[0], w.Client)[0]
	s.Commit(n[0], w, w.Next([]format.Run{{Position: run.Position, Notes: run.Notes[:1]}}))
	s.kept(n[1], w, run.Notes[0])
	s.waiting(n[1], w, run.Notes[1])

	w.Keep.After = 1
	s.consumeAll(n[0], w)
	s.Converge()
	s.kept(n[1], w, run.Notes[1])
}

func TestARestartKeepsARunOnceAndDropsItsCopies(t *testing.T) {
	s, n := five(t)
	w, other := s.keeper(), s.Writer()
	s.consumeAll(n[0], w) // chains in use have their runs saved a round to a record
	s.consumeAll(n[0], other)
	note := s.NewNote(w.Address, 0)
	s.saved(s.Offer(n[0], note, s.NewNote(other.Address, 0)))
	s.consumeAll(n[0], w)
	s.Run(moment)
	each(restart, n...)
	s.untilVoting(n...)
	s.saved(s.Offer(n[1], note))
	s.Converge()
	s.kept(n[2], w, note)
	s.want(n[2].Durable.Keys(host.TableKept, 0) == 1, "one copy is kept")
}

func TestKeptNotesTakeNoRoomFromSendersAndComeInPages(t *testing.T) {
	const size = 250 << 10
	s, n := fiveWith(t, sim.Config{Quota: 3 * size})
	w := s.keeper()
	var notes []format.Note
	for range 2 * wire.MaxPageBytes / size {
		notes = append(notes, s.NewNote(w.Address, size))
		s.saved(s.Offer(n[0], notes[len(notes)-1]))
		s.consumeAll(n[0], w)
	}
	s.want(s.kept(n[1], w, notes...) > 1, "they take several pages")
}

func TestPastTheLimitTheOldestKeptNotesGo(t *testing.T) {
	s, n := fiveWith(t, sim.Config{KeptLimit: 2500})
	s.Oracle.MayDropKept = true
	w := s.keeper()
	var notes []format.Note
	for range 5 {
		notes = append(notes, s.NewNote(w.Address, 1000))
		s.saved(s.Offer(n[0], notes[len(notes)-1]))
		s.consumeAll(n[0], w)
	}
	s.Converge()
	s.kept(n[1], w, notes[3:]...)
}

func TestFullDisksTakeTheTransitionThatLetsGo(t *testing.T) {
	s, n := five(t)
	w := s.keeper()
	s.Save(n[0], w.Address)
	s.consumeAll(n[0], w)
	each(func(n *sim.Node) { n.SetSpace(lane.Critical) }, n...)
	idle := s.twin(w)
	s.fails(idle.Submit(n[0], idle.Next(nil)), wire.DiskFull)
	w.Keep = &format.Keep{After: 1}
	s.consumeAll(n[0], w)
	s.Converge()
	s.kept(n[1], w)
}

const bulkyChange = 60 << 10

// takesBulky reports whether a node commits a writer's next transition, which has a large change.
func (s stage) takesBulky(n *sim.Node, w *sim.Writer, runs ...format.Run) bool {
	t := s.twin(w).Next(runs)
	t.Change = append(t.Change, make([]byte, bulkyChange)...)
	t.Sign(s.Net, w.Key)
	_, saved := s.Await(w.Submit(n, t)).(*format.Stretch)
	if saved {
		w.Last = t.Header
	}
	return saved
}

// useAllowance fills the disks, and has a writer consume a run at a time in bulky transitions. It counts those that are taken.
func (s stage) useAllowance(w *sim.Writer, noteSize int) (taken int) {
	for range 100 {
		s.saved(s.Offer(s.N[0], s.NewNote(w.Address, noteSize)))
	}
	runs := s.Fetch(s.N[0], w.Client)
	each(func(n *sim.Node) { n.SetSpace(lane.Low) }, s.N...)
	for taken < len(runs) && s.takesBulky(s.N[0], w, runs[taken]) {
		taken++
	}
	return taken
}

func TestOnFullDisksNotesThatAreKeptPayForNothing(t *testing.T) {
	s, _ := five(t)
	taken := s.useAllowance(s.keeper(), 2*bulkyChange)
	s.want(taken > 0 && taken*bulkyChange <= 4<<20, "the changes stayed within the allowance")
}

func TestOnFullDisksATokenPastItsAllowanceCanStillLetGo(t *testing.T) {
	s, n := five(t)
	w := s.keeper()
	s.saved(s.Offer(n[0], s.NewNote(w.Address, 3*bulkyChange/2)))
	s.consumeAll(n[0], w)
	s.useAllowance(w, 0)
	s.want(!s.takesBulky(n[0], w), "the allowance is used up")
	w.Keep.After = 1
	s.want(s.takesBulky(n[0], w), "a transition that frees more than it adds is taken")
}
