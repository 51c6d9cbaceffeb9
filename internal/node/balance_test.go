package node_test

import (
	"slices"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/node"
	"noterelay.example/noterelay/internal/node/peer"
	"noterelay.example/noterelay/internal/outlook"
	"noterelay.example/noterelay/internal/protocol/placement"
)

// Two busy mailboxes share a node. One of them moves, at every operator, while nodes fail.
func TestBusyShardsArePartedWhileNodesFail(t *testing.T) {
	busyAtAnySpeed := func(c *node.Config) { c.WorkScale = 50 } // or else the machine would have to carry 5,000 notes a second
	r := newSoleRig(t, []int{2, 2, 2, 2, 2}, busyAtAnySpeed)
	p, first := r.newPost(), placement.First(rigShards, 2).Homes()
	var busy []format.Key
	for shard, home := range first {
		if home == 0 && len(busy) < 2 {
			busy = append(busy, r.keyIn(format.Shard(shard)))
		}
	}
	sent := map[format.Address][]format.NoteID{}
	press := func() {
		var notes []format.Note
		for _, key := range slices.Repeat(busy, 200) {
			notes = append(notes, r.note(key, 8))
		}
		for i, result := range r.client.SendNotes(t.Context(), notes...) {
			if result.Outcome != client.Saved {
				t.Fatalf("a note ended %v: %v", result.Outcome, result.Err)
			}
			sent[notes[i].To] = append(sent[notes[i].To], notes[i].ID)
		}
	}
	hasGained := func(m *machine) bool {
		holding, err := m.admin().Holding(t.Context())
		return err == nil && holding.Shards > len(slices.DeleteFunc(slices.Clone(first), func(home uint32) bool { return home == 0 }))
	}
	p.during(func() {
		r.await("operator 0 has begun to move a shard", func() bool { press(); return hasGained(r.machines[0][1]) })
		source, target := r.machines[1][0], r.machines[2][1]
		source.Stop()
		target.Stop()
		press()
		source.Start()
		target.Start()
		r.await("every operator has moved one", func() bool {
			press()
			return !slices.ContainsFunc(r.machines, func(nodes []*machine) bool { return !hasGained(nodes[1]) })
		})
	})
	r.awaitVoting(0, 1, 2, 3, 4)
	p.expectAll(0, 1, 2, 3, 4)
	for _, key := range busy {
		r.expectInbox(r.client, key, sent[key.Address()]...)
	}
}

// A move cannot end while its source's disk hangs. Load balancers keep the target, but no guard counts on the shard.
func TestAMoveByLoadHidesNoLackFromTheGuards(t *testing.T) {
	r := newRig(t, []int{2, 1, 1, 1, 1})
	source, target, other := r.machines[0][0], r.machines[0][1], r.first(3)
	r.awaitPlacement(0, 0, 1)
	r.await("the copy is whole", target.callsItselfWhole)
	homes := placement.First(rigShards, 2).Homes()
	left := len(slices.DeleteFunc(slices.Clone(homes), func(home uint32) bool { return home != 0 }))
	own := rigShards - left
	homes[slices.Index(homes, 0)] = 1
	pins := new(placement.Pins).Next([]uint32{0, 1}, homes)

	resume := source.hangInSync()
	for _, m := range r.machines[0] {
		notice := &wire.Notice{Topic: peer.TopicPins, Data: codec.Encode(&pins)}
		m.pose(wire.NodeID{Index: 9}).write(&wire.Envelope{Messages: []wire.Message{{Body: notice}}})
	}
	r.await("the move has begun", func() bool {
		holding, err := target.admin().Holding(t.Context())
		return err == nil && holding.Shards > own
	})
	target.awaitReady()
	target.awaitMetric("shards_wanted", own)

	source.awaitMetric("disk_hung", 1)
	if target.callsItselfWhole() {
		t.Error("'node ready' passes, though no node of the operator votes in the moving shard")
	}
	r.Stop(4)
	other.awaitRefusals(nothing, outlook.Refusals{NoMajority: left})

	resume()
	r.Restart(4)
	target.awaitMetric("shards_wanted", own+1)
	target.awaitReady()
	r.await("the copy is whole again", target.callsItselfWhole)
	other.awaitRefusals(nothing, nothing)
}
