package host

import (
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/protocol/replica"
)

// A Replica is this node's copy of one shard. Package replica draws its states.
type Replica = replica.Replica

// holder is the host as its replicas see it.
func (h *Host) holder() *replica.Node {
	return &replica.Node{
		Operator: h.Self.Operator, Rand: h.Rand, AfterSync: h.AfterSync,
		Save: func(s *Replica) {
			h.Disk.Save(tableShard.Key(s.ID), s)
			h.layout.noteSaved(s)
		},
		OnEpoch: func(s *Replica, operator uint8) {
			for _, hook := range h.OnEpoch {
				hook(s, operator)
			}
		},
	}
}

// Shard returns the replica of a shard, or nil.
func (h *Host) Shard(id format.Shard) *Replica {
	if s := h.shards[id]; s != nil && !s.Erased() {
		return s
	}
	return nil
}

// ShardOf returns the replica that holds a partition or an account, or nil.
func (h *Host) ShardOf(name [32]byte) *Replica { return h.Shard(h.Net.ShardOf(name)) }

// Shards visits the node's replicas in order.
func (h *Host) Shards(visit func(*Replica) bool) {
	for _, s := range h.shards {
		if s != nil && !s.Erased() && !visit(s) {
			return
		}
	}
}

// AddShard creates an empty replica. It returns nil while an earlier one is being erased.
func (h *Host) AddShard(id format.Shard) *Replica {
	if h.shards[id] == nil {
		h.shards[id] = replica.New(h.holder(), id, len(h.Net.Operators))
	}
	return h.Shard(id)
}

// Erase deletes a replica that another node has taken over.
func (h *Host) Erase(s *Replica) {
	s.Erase()
	for _, hook := range h.OnErase {
		hook(s)
	}
	h.eraseFrom(s, firstShardTable.Key(s.ID))
}

func (h *Host) eraseFrom(s *Replica, from Key) {
	const slice = 256
	h.Background(func() int {
		if from == firstShardTable.Key(s.ID) && !h.Disk.Evict(s.ID) {
			h.eraseFrom(s, from)
			return slice * KeyCost
		}
		table := Table(from.b[0])
		var keys []Key
		h.Disk.Scan(from, table.Key(s.ID).End(), func(key, _ []byte) bool {
			var k Key
			k.n = copy(k.b[:], key)
			keys = append(keys, k)
			return len(keys) < slice
		})
		for _, k := range keys {
			h.Disk.Delete(k)
		}
		switch {
		case len(keys) == slice:
			h.eraseFrom(s, keys[slice-1])
		case table < lastShardTable:
			h.eraseFrom(s, (table + 1).Key(s.ID))
		default:
			h.Disk.Delete(tableShard.Key(s.ID))
			h.shards[s.ID] = nil
		}
		return (1 + len(keys)) * KeyCost
	})
}
