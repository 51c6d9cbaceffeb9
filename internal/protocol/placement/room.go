package placement

import (
	"cmp"
	"slices"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/protocol/host"
)

// A node that filled its disk with a sibling's shards would lose its own too. So it takes only those that fit.

// A Size is what a shard takes on the disk of the node that votes in it. Version 0 means that it is unknown.
type Size struct {
	Shard          format.Shard
	Version, Bytes uint64
}

// Code implements codec.Value.
func (s *Size) Code(c *codec.Coder) {
	codec.Uint(c, &s.Shard)
	codec.Uint(c, &s.Version)
	codec.Uint(c, &s.Bytes)
}

// Sizes is those of some shards.
type Sizes []Size

// Code implements codec.Value.
func (ss *Sizes) Code(c *codec.Coder) { codec.List(c, (*[]Size)(ss), format.MaxShards) }

// room is what a planner knows of the disks.
type room struct {
	sizes    map[format.Shard]Size
	mean     uint64 // of those, which stands in for one that is unknown
	free     int64  // bytes that are not set aside yet
	stored   int64  // bytes, in the stores of all the node's loops
	measured bool
}

// SetSize is for a shard that this node votes in. Its word then outranks all that it has heard.
func (p *Planner) SetSize(id format.Shard, bytes uint64) {
	p.MergeSizes(Sizes{{id, p.room.sizes[id].Version + 1, bytes}})
}

// MergeSizes takes those that are newer than the planner's.
func (p *Planner) MergeSizes(sizes Sizes) {
	if p.room.sizes == nil {
		p.room.sizes = map[format.Shard]Size{}
	}
	for _, s := range sizes {
		if int(s.Shard) < len(p.Table) && s.Version > p.room.sizes[s.Shard].Version {
			p.room.sizes[s.Shard] = s
		}
	}
}

// Sizes returns all that are known, the largest first.
func (p *Planner) Sizes() (sizes Sizes) {
	for _, s := range p.room.sizes {
		sizes = append(sizes, s)
	}
	slices.SortFunc(sizes, func(a, b Size) int { return cmp.Or(cmp.Compare(b.Bytes, a.Bytes), cmp.Compare(a.Shard, b.Shard)) })
	return sizes
}

// SetRoom says how many more bytes fit. Until it is called, anything does.
func (p *Planner) SetRoom(bytes int64) {
	r, total := &p.room, uint64(0)
	for _, s := range r.sizes {
		total += s.Bytes
	}
	r.mean, r.free, r.measured = total/uint64(max(len(r.sizes), 1)), bytes, true
	for id := range format.Shard(len(p.Table)) {
		if coming := func(to *Planner) bool { return to.moving[id] != nil || to.replacing[id] }; coming(p) || slices.ContainsFunc(p.mates, coming) {
			r.free -= r.sizeOf(id)
		}
	}
}

func (r *room) sizeOf(id format.Shard) int64 {
	if s, known := r.sizes[id]; known {
		return int64(s.Bytes)
	}
	return int64(r.mean)
}

// SetStored says how many bytes the node's stores take.
func (p *Planner) SetStored(bytes int64) { p.room.stored = bytes }

// affordsMoveInside reports whether a shard may begin to come from another loop of this node. Such a move only gains speed, and its
// source gives the room back late. So it leaves half as much free as the node stores, and a disk that is filling keeps its room for notes.
func (p *Planner) affordsMoveInside(id format.Shard) bool {
	r := &cmp.Or(p.first, p).room
	affords := !r.measured || r.free-r.sizeOf(id) > r.stored/2
	p.cramped = p.cramped || !affords
	return affords
}

// Cramped reports whether, at the last Step, a shard stayed away for lack of room.
func (p *Planner) Cramped() bool {
	return p.cramped || slices.ContainsFunc(p.mates, (*Planner).Cramped)
}

// makeRoom reports whether a shard may begin to come, and sets its room aside. s may be nil.
func (p *Planner) makeRoom(id format.Shard, s *host.Replica) bool {
	r := &cmp.Or(p.first, p).room
	if !r.measured || p.replacing[id] || s != nil && s.Last() != 0 { // most of it is here
		return true
	}
	if r.free <= r.sizeOf(id) {
		p.cramped = true
		return false
	}
	r.free -= r.sizeOf(id)
	return true
}
