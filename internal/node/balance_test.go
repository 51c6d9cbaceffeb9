package node_test

import (
	"slices"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/node"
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
