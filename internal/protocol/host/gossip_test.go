package host

import (
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
)

// withMostShards returns a node that votes in as many shards as a network can have.
func withMostShards(t *testing.T) *Host {
	few, _ := firstOf(t, 9)
	few.Net.Shards = format.MaxShards
	h := New(few.Net, few.key, few.Self, few.Disk.m, few.Rand)
	for id := range format.Shard(format.MaxShards) {
		h.AddShard(id).Found()
	}
	return h
}

func runFor(h *Host, d time.Duration) {
	for end := h.Now + d; h.NextTimer() <= end; {
		h.Advance(h.NextTimer())
	}
}

func TestVeryManyQuietShardsTakeTurnsToGossip(t *testing.T) {
	h := withMostShards(t)
	looks, visited := 0, wire.ShardSet(nil)
	h.AntiEntropy(func(s *Replica, _ wire.NodeID) {
		looks++
		visited.Add(s.ID)
	})
	runFor(h, time.Second)
	if looks > 2*mostLooks {
		t.Errorf("a second with no change had %d looks", looks)
	}
	changed := h.Shard(77)
	if visited.Has(changed.ID) {
		t.Fatal("the shard has had its turn")
	}
	h.Stir(changed)
	runFor(h, time.Second)
	if !visited.Has(changed.ID) {
		t.Error("a shard that has changed waits for its turn")
	}
	runFor(h, time.Duration(h.Turns(format.MaxShards)-2)*time.Second)
	if visited.Len() != format.MaxShards {
		t.Errorf("only %d shards have had a turn", visited.Len())
	}
}

func TestPartnersFollowHomesAndVotes(t *testing.T) {
	h := withMostShards(t)
	moved := wire.NodeID{Operator: 3, Index: 1}
	h.peer(wire.NodeID{Operator: 3}).unready.Add(9)
	if !h.Misplaced(3) || h.Misplaced(4) {
		t.Fatal("only one operator's node has said that it lacks a shard")
	}
	h.LearnHome(moved, 9)
	if h.Misplaced(3) {
		t.Error("the old home still counts")
	}
	h.peer(moved).unready.Add(9)
	if !h.Misplaced(3) {
		t.Error("the new home does not count")
	}
	h.Shard(9).Distrust(wire.Unproven)
	if h.Misplaced(3) {
		t.Error("a shard that does not vote here counts")
	}
}
