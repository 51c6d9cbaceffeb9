package traps

import (
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/sim"
	"noterelay.example/noterelay/internal/sim/scene"
)

func search(s *scene.Scene, n *sim.Node, m wire.Search) *sim.Call {
	return s.NewClient(s.NewKey()).Call(n, &m)
}

func wantFound(t *testing.T, s *scene.Scene, n *sim.Node, m wire.Search, want wire.Found) {
	t.Helper()
	if got := scene.Reply[*wire.Found](s, search(s, n, m)); *got != want {
		t.Fatalf("a wrong search: %v says %+v, not %+v", n, *got, want)
	}
}

func TestASearchFindsANoteThatItsOperatorMissed(t *testing.T) {
	s := scene.New(t, sim.Config{})
	desk := s.Writer()
	s.Hold(sim.To(s.N[4]), sim.Is[*wire.Append])
	note := s.Save(s.N[0], desk.Address)
	wantFound(t, s, s.N[4], wire.Search{Address: desk.Address, Note: note.ID}, wire.Found{Held: true})
	wantFound(t, s, s.N[4], wire.Search{Address: desk.Address, Note: s.NewNote(desk.Address, 0).ID}, wire.Found{})
}

func TestASearchKnowsOfAConsumptionThatItsOperatorMissed(t *testing.T) {
	s := scene.New(t, sim.Config{})
	desk := s.Writer()
	note := s.Save(s.N[0], desk.Address)
	s.Converge()
	s.Hold(sim.To(s.N[4]), func(p sim.Packet) bool { return sim.Is[*wire.Accept](p) || sim.Is[*wire.Commit](p) })
	s.Commit(s.N[0], desk, desk.Next(s.Fetch(s.N[0], desk.Client)))
	wantFound(t, s, s.N[4], wire.Search{Address: desk.Address, Note: note.ID}, wire.Found{Consumed: true})
}

func TestASearchDoesNotVouchForANoteOnOneDisk(t *testing.T) {
	s := scene.New(t, sim.Config{})
	desk := s.Writer()
	s.Converge()
	s.Hold(func(p sim.Packet) bool { return sim.Is[*wire.Append](p) || sim.Is[*wire.Runs](p) })
	note := s.NewNote(desk.Address, 0)
	s.Offer(s.N[0], note)
	s.Run(100 * time.Millisecond)
	_ = s.Fails(search(s, s.N[0], wire.Search{Address: desk.Address, Note: note.ID}), wire.Overloaded)
}

func TestASearchOfALongMailboxFindsEachNoteBeforeAndAfterItIsOutlined(t *testing.T) {
	s := scene.New(t, sim.Config{})
	desk := s.Writer()
	var ids []format.NoteID
	grow := func() {
		for range 12 {
			notes := make([]format.Note, 250)
			for i := range notes {
				notes[i] = s.NewNote(desk.Address, 0)
			}
			s.Await(s.Offer(s.N[0], notes...))
			ids = append(ids, notes[0].ID, notes[len(notes)-1].ID)
		}
	}
	for range 2 {
		grow()
		s.Converge()
		wantFound(t, s, s.N[1], wire.Search{Address: desk.Address, Note: format.NoteID{1}}, wire.Found{})
		for _, id := range ids {
			wantFound(t, s, s.N[1], wire.Search{Address: desk.Address, Note: id}, wire.Found{Held: true})
			wantFound(t, s, s.N[2], wire.Search{Address: desk.Address, Note: id}, wire.Found{Held: true})
		}
	}
}
