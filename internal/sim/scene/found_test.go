package scene_test

import (
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/catchup"
	"noterelay.example/noterelay/internal/sim"
	"noterelay.example/noterelay/internal/sim/scene"
)

// These are executions that once broke a promise, and that random runs seldom reach.

func handOver(s *scene.Scene, from, to *sim.Node) {
	from.Place(0, catchup.Order{})
	to.Place(0, catchup.Order{Hold: true, From: &from.ID.Index})
	s.Until("the move", func() bool { return to.Durable.Shard(0).Kind() == wire.Current })
}

func TestHeirOfAReplacedNodeDoesNotOutrankTheReplacement(t *testing.T) {
	s := scene.New(t, sim.Config{Operators: 3, Nodes: 3, Shards: 1})
	old, heir, replacement := s.Node(0, 0), s.Node(0, 1), s.Node(0, 2)
	s.Isolate(old, heir)
	handOver(s, old, heir)
	handOver(s, heir, old)
	replacement.Place(0, catchup.Order{Hold: true, Once: true})
	s.Until("the replacement votes", replacement.Voting)

	s.N[2].Crash()
	owner := s.Writer()
	s.Save(replacement, owner.Address)
	s.N[1].Crash()
	replacement.Crash()
	s.Heal()
	s.N[2].Start()
	_ = s.Fails(owner.Call(s.N[2], &wire.Fetch{}), wire.NoMajority) // and not an empty page
}

func TestLateCopyOfAConsumedNoteIsDeleted(t *testing.T) {
	s := scene.New(t, sim.Config{})
	w := s.Writer()
	note := s.Save(s.N[0], w.Address)
	s.Commit(s.N[0], w, w.Next(s.Fetch(s.N[0], w.Client)))
	s.Run(10 * time.Second) // the followers unload the chain
	scene.Reply[*wire.Receipts](s, s.Offer(s.N[1], note))
	s.Run(10 * time.Millisecond)
	s.N[2].Crash() // before its sweep
	s.N[2].Start()
	s.Converge()
}

func TestCursorDoesNotSurviveAMoveAwayAndBack(t *testing.T) {
	s := scene.New(t, sim.Config{Operators: 3, Nodes: 2, Shards: 1})
	owner, home, away := s.Writer(), s.Node(0, 0), s.Node(0, 1)
	s.Save(home, owner.Address)
	s.Save(home, owner.Address)
	first := scene.Reply[*wire.Page](s, owner.Call(home, &wire.Fetch{MaxBytes: 1}))
	handOver(s, home, away)
	home.Erase(0)
	handOver(s, away, home)
	if rest := scene.Reply[*wire.Page](s, owner.Call(home, &wire.Fetch{Cursor: first.Cursor})); len(rest.Runs) != 2 {
		t.Fatalf("the fetch went on with %d runs, and did not start again", len(rest.Runs))
	}
}

func TestLateNewsOfAnOldDiskDoesNotUndoACatchUp(t *testing.T) {
	s := scene.New(t, sim.Config{Shards: 1})
	restored, witness, mailbox := s.N[0], s.N[1], s.Writer().Address
	snapshot := restored.Snapshot()
	s.Isolate(restored, witness) // so that only one peer sees the disk move on
	s.Save(s.N[2], mailbox)
	s.Heal()
	for _, other := range s.N[2:] {
		s.Cut(restored, other)
	}
	s.Converge()
	s.Save(witness, mailbox) // the answer shows it how far the disk has come
	s.Converge()
	restored.RollBack(snapshot)
	restored.PowerCut()
	s.Heal()
	stale := s.Hold(sim.Is[*wire.Stale])
	restored.Start()
	s.Until("the catch-up", restored.Voting)
	if len(stale.Held) == 0 {
		t.Fatal("no peer noticed the old disk")
	}
	stale.Release()
	if s.RunUntil(time.Second, func() bool { return !restored.Voting() }) {
		t.Fatal("the replica stopped voting")
	}
}
