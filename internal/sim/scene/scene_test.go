package scene_test

import (
	"fmt"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/sim"
	"noterelay.example/noterelay/internal/sim/scene"
)

func TestNoteIsConsumedPaidOnAndFolded(t *testing.T) {
	for _, cfg := range []sim.Config{{}, {Operators: 1}, {Operators: 3, Nodes: 3, Shards: 7}} {
		t.Run(fmt.Sprint(cfg.Operators, "x", cfg.Nodes), func(t *testing.T) {
			s := scene.New(t, cfg)
			desks, first, last := s.Desks(2), s.N[0], s.N[len(s.N)-1]
			a, b := desks[0], desks[1]
			note := s.Save(first, a.Address)
			s.Claim(last, a)
			s.Commit(last, a, a.Next(s.Fetch(last, a.Client), b.Address))
			s.Converge()
			s.Commit(first, b, b.Next(s.Fetch(first, b.Client)))
			s.Run(time.Second)
			if root := s.Root(last, a); root.Height() != 2 || b.Last.Marks[0] != 1 || !s.Oracle.Consumed(note.ID) {
				t.Fatalf("height %d, marks %v", root.Height(), b.Last.Marks)
			}
			s.Converge()
		})
	}
}

func TestHeldMessagesArriveWhenReleased(t *testing.T) {
	s := scene.New(t, sim.Config{})
	acks := s.Hold(sim.Is[*wire.Held], sim.To(s.N[0]))
	call := s.Offer(s.N[0], s.NewNote(s.Writer().Address, 0))
	s.Until("four acknowledgments", func() bool { return len(acks.Held) == 4 })
	s.Run(100 * time.Millisecond)
	if len(call.Replies) > 0 {
		t.Fatal("a reply came without them")
	}
	acks.Release()
	scene.Reply[*wire.Receipts](s, call)
}

func TestWipedNodeCatchesUp(t *testing.T) {
	s := scene.New(t, sim.Config{})
	w := s.Writer()
	s.Commit(s.N[0], w, w.Next(nil))
	note := s.Save(s.N[1], w.Address)
	s.N[1].Wipe()
	s.N[1].Start()
	s.Converge()
	if !s.N[1].Voting() || !s.N[1].Durable.Holds(note.ID) {
		t.Fatal("the node is back without its note")
	}
}
