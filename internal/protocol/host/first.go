package host

import (
	"slices"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
)

// A first disk that is made late has its operator's first epoch and none of the
// votes that were cast in it. It cannot tell so itself, so its peers must.

// foundedAgain notes the first of a node's disks that this one meets, and reports whether a first disk has come after it.
func (h *Host) foundedAgain(from wire.NodeID, e *wire.Envelope) bool {
	key, met := operatorKey(from).Uint(uint64(from.Index)), Count(e.Stamp.Disk)
	if !h.Disk.Load(key, &met) {
		h.Disk.Save(key, &met)
		delete(h.met, from.Operator)
		if h.Others(from.Operator) {
			h.noteVoter(from, e)
		}
	}
	return e.Stamp.First() && uint64(met) != e.Stamp.Disk
}

// noteVoter ends the first epoch in the shards where a newly met node is its operator's second voter.
// If the shard has moved, that epoch is over anyway. If not, two first disks were made for it, and both must catch up.
func (h *Host) noteVoter(from wire.NodeID, e *wire.Envelope) {
	var voted wire.ShardSet
	h.Disk.Load(operatorKey(from), &voted)
	voted = slices.Clone(voted) // it is the disk's own memory
	for id := range format.Shard(len(h.shards)) {
		if e.Unready.Has(id) {
			continue
		}
		if s := h.Shard(id); s != nil && voted.Has(id) && e.Stamp.First() {
			s.LearnEpoch(from.Operator, format.FirstEpoch+1)
			h.SendShard(s, from, &wire.Outranked{}) // which only a false disk is
		}
		voted.Add(id)
	}
	h.Disk.Save(operatorKey(from), &voted)
}

// Met returns the numbers of an operator's nodes that this disk has ever heard from. The caller must not change them.
func (h *Host) Met(operator uint8) []uint32 {
	met, known := h.met[operator]
	if !known {
		prefix := operatorKey(wire.NodeID{Operator: operator})
		h.Disk.Scan(prefix.Uint(0), prefix.End(), func(key, _ []byte) bool {
			met = append(met, uint32(LastUint(key)))
			return true
		})
		h.met[operator] = met
	}
	return met
}

func operatorKey(node wire.NodeID) Key { return tableNode.Key(0).Uint(uint64(node.Operator)) }

// NodeListKey holds the list that another operator has given of its nodes.
func NodeListKey(operator uint8) Key { return tableNode.Key(3).Uint(uint64(operator)) }
