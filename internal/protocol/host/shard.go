package host

import (
	"slices"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
)

// A Replica is this node's replica of one shard. Only the methods of Host change it.
type Replica struct {
	ID     format.Shard
	Kind   wire.Kind
	Mine   format.Epoch // 0 if this replica has none yet, or is outranked
	Epochs format.Epochs

	Last format.Epoch // the last epoch that it had; names its feed

	// In a planned move the target draws a ticket, and the source freezes for that ticket alone.
	Ticket   uint64    // on the target
	Heir     uint64    // on the source
	HeirKind wire.Kind // on both: the best kind that can be inherited

	Inherited format.Epoch // the epoch that the source of the last move here froze in

	Erased            bool // its keys are being deleted, and nothing may use it
	claimedSinceStart bool // Mine was claimed by this process, so a catch-up in it owes nothing to the disk's past

	unsaved *bool // true until the round that took Mine is durable

	leap format.Epoch // takes the place of Mine on the disk, until it is durable
}

// Code implements codec.Value.
func (s *Replica) Code(c *codec.Coder) {
	codec.Uint(c, &s.Kind)
	codec.Uint(c, &s.Mine)
	s.Epochs.Code(c)
	codec.Uint(c, &s.Last)
	codec.Uint(c, &s.Ticket)
	codec.Uint(c, &s.Heir)
	codec.Uint(c, &s.HeirKind)
	codec.Uint(c, &s.Inherited)
	c.Bool(&s.Erased)
}

// Current reports whether the replica may vote and answer. s may be nil.
func (s *Replica) Current() bool { return s != nil && s.Kind == wire.Current }

// Saved reports whether Mine is durable. Gossip of an epoch that a crash undid would come back to outrank the disk.
func (s *Replica) Saved() bool { return s.unsaved == nil || !*s.unsaved }

// Shard returns the replica of a shard, or nil.
func (h *Host) Shard(id format.Shard) *Replica {
	if s := h.shards[id]; s != nil && !s.Erased {
		return s
	}
	return nil
}

// ShardOf returns the replica that holds a partition or an account, or nil.
func (h *Host) ShardOf(name [32]byte) *Replica { return h.Shard(h.Net.ShardOf(name)) }

// Shards visits the node's replicas in order.
func (h *Host) Shards(visit func(*Replica) bool) {
	for _, s := range h.shards {
		if s != nil && !s.Erased && !visit(s) {
			return
		}
	}
}

func (h *Host) saveShard(s *Replica) {
	record := *s
	if s.Mine != 0 && s.leap != 0 {
		record.become(h.Self.Operator, s.leap)
	}
	h.Disk.Save(tableShard.Key(s.ID), &record)
	h.round.unreadyKnown = false
}

// AddShard creates an empty replica. It returns nil while an earlier one is being erased.
func (h *Host) AddShard(id format.Shard) *Replica {
	if h.shards[id] == nil {
		h.shards[id] = &Replica{ID: id, Kind: wire.Bad, Epochs: slices.Repeat(format.Epochs{format.FirstEpoch}, len(h.Net.Operators))}
		h.saveShard(h.shards[id])
	}
	return h.Shard(id)
}

// SetKind records how far a replica can be trusted.
func (h *Host) SetKind(s *Replica, kind wire.Kind) {
	s.Kind = kind
	h.saveShard(s)
}

// ClaimEpoch starts a new life of a replica that is not current. The peers must record it before it votes.
func (h *Host) ClaimEpoch(s *Replica) {
	h.takeEpoch(s, h.drawEpoch(s, 1))
	s.claimedSinceStart = true
}

func (h *Host) drawEpoch(s *Replica, step format.Epoch) format.Epoch {
	return (s.Epochs[h.Self.Operator]>>32+step)<<32 | format.Epoch(h.Rand.Uint32())
}

func (h *Host) takeEpoch(s *Replica, epoch format.Epoch) {
	s.become(h.Self.Operator, epoch)
	if h.round.unsaved == nil {
		h.round.unsaved = new(true)
	}
	s.Ticket, s.Heir, s.claimedSinceStart, s.unsaved = 0, 0, false, h.round.unsaved
	h.saveShard(s)
}

func (s *Replica) become(operator uint8, epoch format.Epoch) {
	s.Epochs = slices.Clone(s.Epochs)
	s.Epochs[operator], s.Mine, s.Last, s.leap = epoch, epoch, epoch, 0
}

// Leap saves an epoch that is higher by more than a disk's restarts add up to while no peers
// answer, and returns it, or 0 if it has already. Enough peers must have recorded the present one.
//
// The replica takes the epoch only once it is durable. Placement gossips Mine
// at any moment, and a leap that a crash undid would come back to outrank it.
func (h *Host) Leap(s *Replica) format.Epoch {
	if s.leap != 0 {
		return 0
	}
	s.leap = h.drawEpoch(s, 256)
	h.saveShard(s)
	return s.leap
}

// Land takes the epoch of a Leap that is durable, and reports whether it still stood.
func (h *Host) Land(s *Replica, epoch format.Epoch) bool {
	if s.Mine == 0 || s.leap != epoch {
		return false
	}
	s.become(h.Self.Operator, epoch)
	s.claimedSinceStart = true
	return true
}

// DrawTicket readies a replica to inherit.
func (h *Host) DrawTicket(s *Replica) {
	s.Ticket, s.Heir, s.HeirKind = h.Rand.Uint64()|1, 0, wire.Current
	h.saveShard(s)
}

// FreezeFor freezes a replica for good, and leaves the very next epoch to the holder of a ticket.
//
// No peer records that epoch. It must stay this close to one that they did, so
// that whoever replaces the source, or later the heir, outranks them both.
func (h *Host) FreezeFor(s *Replica, ticket uint64) {
	if s.Mine != 0 {
		s.Ticket, s.Heir, s.HeirKind = 0, ticket, s.Kind
		h.LearnEpoch(s, h.Self.Operator, s.Mine+1)
	}
}

// Inherit ends a move, once all of a source that froze in an epoch is here.
func (h *Host) Inherit(s *Replica, frozen format.Epoch, kind wire.Kind) {
	kind = max(kind, s.HeirKind)
	switch {
	case kind == wire.Bad || s.Epochs[h.Self.Operator] != frozen+1:
		s.Ticket = 0
		h.saveShard(s)
		return
	case kind == wire.Current:
		h.takeEpoch(s, frozen+1)
	default:
		h.ClaimEpoch(s)
	}
	s.Inherited = frozen
	h.SetKind(s, kind)
}

// LearnEpoch raises an operator's epoch. A replica that is outranked stops.
func (h *Host) LearnEpoch(s *Replica, operator uint8, epoch format.Epoch) {
	if epoch <= s.Epochs[operator] {
		return
	}
	s.Epochs = slices.Clone(s.Epochs)
	s.Epochs[operator] = epoch
	if operator == h.Self.Operator {
		s.Kind, s.Mine = wire.Bad, 0
	}
	h.saveShard(s)
	for _, hook := range h.OnEpoch {
		hook(s, operator)
	}
}

// LearnEpochs merges the epochs in a message from an operator, and reports
// whether the sender is in its newest known life.
func (h *Host) LearnEpochs(s *Replica, from uint8, epochs format.Epochs) bool {
	for operator, epoch := range epochs {
		h.LearnEpoch(s, uint8(operator), epoch)
	}
	return epochs[from] == s.Epochs[from]
}

// Erase deletes a replica that another node has taken over.
func (h *Host) Erase(s *Replica) {
	s.Kind, s.Mine, s.Ticket, s.Heir, s.Erased = wire.Bad, 0, 0, 0, true
	h.saveShard(s)
	for _, hook := range h.OnErase {
		hook(s)
	}
	h.eraseFrom(s, firstShardTable.Key(s.ID))
}

func (h *Host) eraseFrom(s *Replica, from Key) {
	const slice = 256
	h.Background(func() int {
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
