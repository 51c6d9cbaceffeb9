package placement

import (
	"maps"
	"slices"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/protocol/host"
)

// rivalHeard is how long gossip may take to name whoever outranked this node.
const rivalHeard = 10 * time.Second

// awaitsRival reports whether this node, which the table names as a shard's holder, is outranked by an epoch
// that may be a sibling's. To claim the shard back would then spoil a good replica.
//
// The epoch may also be this node's own, from a disk that it has lost, and then no gossip will ever name it.
// The other operators may need this replica before any can vote, so it asks, and waits only while it cannot tell.
func (p *Planner) awaitsRival(now time.Duration, members map[uint32]Member, id format.Shard, replicas Replicas) bool {
	s := replicas.Shard(id)
	if s == nil || s.Mine() != 0 || s.Epochs()[p.Operator] <= p.Table[id].Epoch {
		delete(p.outranked, id)
		return false
	}
	if _, known := p.outranked[id]; !known {
		p.outranked[id] = now
	}
	waited := now - p.outranked[id]
	if s.Heir() != 0 { // to claim the shard back is to give up the replica, so the heir gets a holder's grace
		return waited < max(p.Grace, rivalHeard)
	}
	return waited < rivalHeard && !p.ownPast(members, s, replicas)
}

// ownPast reports whether no sibling votes with the epoch that has outranked a replica.
func (p *Planner) ownPast(members map[uint32]Member, s *host.Replica, replicas Replicas) bool {
	if p.voted[s.ID] { // then its disk is whole, and its rival may have joined while it was paused or cut off
		return false
	}
	if len(members) < 2 || len(p.silent) > 0 { // not all are there to ask
		return false
	}
	siblings := slices.DeleteFunc(slices.Sorted(maps.Keys(members)), func(node uint32) bool { return node == p.Self })
	return replicas.Vacant(s.ID, siblings)
}
