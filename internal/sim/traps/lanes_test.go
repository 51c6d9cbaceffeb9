package traps

import (
	"testing"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/host"
	"noterelay.example/noterelay/internal/sim"
	"noterelay.example/noterelay/internal/sim/scene"
)

// age leaves a note in each of many old lanes.
func (s stage) age(owner *sim.Writer) (notes []format.Note) {
	for i := range 30 {
		n := s.N[i%len(s.N)]
		n.PowerCut()
		n.Start()
		s.untilVoting(n)
		notes = append(notes, s.Save(n, owner.Address))
		s.Run(moment)
	}
	s.Run(ages)
	return notes
}

func TestOldLanesAreInNoMessage(t *testing.T) {
	s, n := five(t)
	owner := s.Writer()
	notes, most := s.age(owner), 0
	s.watch(func(p sim.Packet) {
		switch m := p.Body.(type) {
		case *wire.Survey:
			most = max(most, len(m.Lanes))
		case *wire.Lengths:
			most = max(most, len(m.Lanes))
		case *wire.Feed:
			most = max(most, len(m.Lanes))
		}
	})
	s.waiting(n[0], owner, append(notes, s.Save(n[1], owner.Address))...)
	s.Commit(n[0], owner, owner.Next(nil))
	s.Run(ages)
	s.want(most == 1, "only the lane that grew is listed")
}

func TestOldLanesReachAReplicaThatHasForgottenThem(t *testing.T) {
	s, n := five(t)
	owner := s.Writer()
	notes := s.age(owner)
	restart(n[0]) // forgets what its peers told, and so which runs are on a majority
	s.waiting(n[0], owner, notes...)

	n[1].Wipe() // no longer holds what it told them
	n[1].Start()
	s.untilVoting(n[1])
	s.want(n[1].Durable.Holds(notes[0].ID), "it has the oldest lane")
	s.waiting(n[1], owner, notes...)
}

func TestAWipedReplicaAsksForManySmallLanesAtOnce(t *testing.T) {
	s := stage{scene.New(t, sim.Config{Shards: 256}), t}
	s.Trace = nil // it would take longer than the test
	for _, via := range s.N {
		notes := make([]format.Note, 500)
		for i := range notes {
			notes[i] = s.NewNote(s.NewKey().Address(), 0)
		}
		s.saved(s.Offer(via, notes...))
	}
	s.Run(ages)
	out, most := 0, 0
	s.watch(func(p sim.Packet) {
		if sim.Is[*wire.AskRuns](p) {
			out++
		} else if sim.Is[*wire.Runs](p) {
			out--
		}
		most = max(most, out)
	})
	s.N[2].Wipe()
	s.N[2].Start()
	s.Until("it votes", s.N[2].Voting)
	s.want(most > 200, "hundreds of questions share a round trip")
}

// padLanes gives a node that is down so many more lanes in a shard. Each had one run, which is consumed.
func padLanes(node *sim.Node, shard format.Shard, lanes int) {
	image := node.Snapshot()
	for i := range lanes {
		end := format.Position{Lane: format.Lane{Epoch: 1<<40 + format.Epoch(i)}, Seq: 1}
		key := host.TableLane.Key(shard).Lane(end.Lane)
		image.Put(key.Bytes(), codec.Encode(&end))
	}
	node.RollBack(image)
}

func TestAWipedReplicaAsksForNoDrainedLane(t *testing.T) {
	const lanes = 1000
	s, n := five(t)
	s.Trace = nil // it would take longer than the test
	owner := s.Writer()
	note := s.Save(n[0], owner.Address)
	s.Run(ages)
	for _, node := range n {
		node.Crash()
		padLanes(node, 0, lanes)
		node.Start()
	}
	s.Run(ages)
	asked := 0
	s.watch(func(p sim.Packet) {
		if m, ok := p.Body.(*wire.AskRuns); ok && m.After.Lane.Epoch>>20 == 1<<20 {
			asked++
		}
	})
	n[1].Wipe()
	n[1].Start()
	s.untilVoting(n[1])
	s.want(asked == 0, "it takes their lengths from the feed")
	s.want(n[1].Durable.Keys(host.TableLane, 0) == lanes+1 && n[1].Durable.Holds(note.ID), "it has every lane, and the note that waits")
}

func TestDeadLanesLeaveMemoryAndAreStillListed(t *testing.T) {
	s, n := five(t)
	owner := s.Writer()
	s.age(owner)
	s.Commit(n[0], owner, owner.Next(s.Fetch(n[0], owner.Client)))
	few := func(what string) {
		t.Helper()
		s.Run(3 * ages)
		for _, node := range n {
			s.want(node.Core.LiveLanes() <= 10 && node.Durable.Keys(host.TableLane, 0) >= 30, node.String()+" has all lanes on disk and few in memory "+what)
		}
	}
	few("once they are drained")
	restart(n[0])
	few("after a restart")
	n[1].Wipe()
	n[1].Start()
	few("after a wipe")

	listed := 0
	s.watch(func(p sim.Packet) {
		if m, ok := p.Body.(*wire.Survey); ok {
			listed = max(listed, len(m.Lanes))
		}
	})
	s.waiting(n[1], owner, s.Save(n[2], owner.Address))
	s.Run(ages)
	s.want(listed == 1, "only the lane that grew is listed")
}

// A writer that sends ahead can leave an entry on one disk, which is then away while the others give the lane up for dead.
func TestADeadLaneLivesAgainWhenMoreOfItTurnsUp(t *testing.T) {
	s, n := five(t)
	owner := s.Writer()
	s.Save(n[0], owner.Address)
	s.Commit(n[0], owner, owner.Next(s.Fetch(n[0], owner.Client)))
	s.Run(ages)
	lost := s.Hold(sim.From(n[0]), sim.Is[*wire.Append])
	late := s.NewNote(owner.Address, 0)
	s.Offer(n[0], late)
	s.Run(moment)
	for _, node := range n {
		node.Crash()
		padLanes(node, 0, 20)
	}
	s.want(n[0].Durable.Holds(late.ID), "one disk has the entry")
	lost.Stop()
	each(start, n[1:]...)
	s.Run(ages)
	s.want(n[1].Core.LiveLanes() == 0, "the others have no lane in memory")
	n[0].Start()
	s.Run(ages)
	s.waiting(n[1], owner, late)
}

// Each crash, reboot and move leaves a lane behind, so a node that crashes every two seconds makes this many in two days.
func TestAShardOfVeryManyLanesGoesOnWorking(t *testing.T) {
	const lanes = 1<<16 + 1
	s, n := five(t)
	s.Trace = nil // it would take longer than the test
	owner := s.Writer()
	note, shard := s.Save(n[0], owner.Address), s.Net.ShardOf(owner.Address)
	s.Run(ages)
	for _, node := range n {
		node.Crash()
		padLanes(node, shard, lanes)
		node.Start()
	}
	n[1].PowerCut()
	n[1].Start()
	s.untilVoting(n[1])
	s.waiting(n[1], owner, note, s.Save(n[1], owner.Address))
}
