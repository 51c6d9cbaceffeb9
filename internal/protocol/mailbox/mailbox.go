// Package mailbox stores runs of notes, once each, and finds them two ways: by
// their place in a lane, for replicas, and by their arrival in a mailbox, for readers.
//
//	index.go    those two ways, in memory
//	spill.go    and as keys, for the runs that memory has no room for
//	blocks.go   where a run's notes are
//	record.go   and how they are encoded there
//	fresh.go    a block's first moments, in memory and in the log
//	segments.go the rest of its life, and getting its space back
//	warm.go     having the disk read it, while the loop goes on
//	contents.go what a start rebuilds the index from
//	unfiled.go  what earlier formats left
//	kept.go     consumed runs that a chain wants kept
//	quota.go, deepest.go, foresee.go
package mailbox

import (
	"cmp"
	"math"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/protocol/host"
	"noterelay.example/noterelay/internal/protocol/kv"
)

// Boxes is all the mailboxes of a node.
type Boxes struct {
	h        *host.Host
	limits   Limits
	arrivals host.Count // numbers the runs in the order that they reached this node, with gaps
	saved    host.Count // what the disk has of that
	quota    quota
	lately   [8]format.Address // the mailboxes of some runs that were just filed
	deepest  format.Address

	shards      []shard
	indexBytes  int
	spill       spill
	listings    []listing // ascending
	listedBytes int

	blocks       map[uint64]*block // the fresh ones, the changed ones, and a cache of others
	lastBlock    *block            // that was asked for
	dirty        []*block
	fresh        []*block // oldest first
	open         *block   // takes the next run, or is nil
	lastRuns     int      // in the last block
	freshBytes   uint64   // of the blocks that are not being filed yet
	unfiledBytes uint64   // of all the fresh blocks
	diskFree     uint64   // in bytes
	reclaiming   reclaiming
	segments     segments

	// KeptLimit is the most bytes of one chain's consumed notes that stay set aside.
	KeptLimit uint64

	// Attended says whether a mailbox's owner is at work on it.
	Attended func(format.Address) bool
	// OnArrival is told of each run that is added, and OnFiled of each that is still there a moment later.
	OnArrival func(format.Address)
	OnFiled   func(*format.Run)
	// OnUnfile is told of each run that is about to be removed.
	OnUnfile func(format.Shard, format.Position)
}

// Limits are the sizes that the mailboxes keep to.
type Limits struct {
	Quota      uint64 // of one mailbox
	IndexBytes int
	FreshBytes uint64
}

// LimitsFor returns the limits for a node with that much memory, or with plenty if it is 0.
// Only the index gains from more than plenty.
func LimitsFor(memory int) Limits {
	const plenty = 1 << 30
	memory = cmp.Or(memory, plenty)
	return Limits{Quota: DefaultQuota, IndexBytes: memory / 5, FreshBytes: uint64(min(memory, plenty) / 12)}
}

// New opens the mailboxes. Set the hooks, and then call Resume.
func New(h *host.Host, limits Limits) *Boxes {
	b := &Boxes{h: h, limits: limits, diskFree: math.MaxUint64, blocks: map[uint64]*block{}}
	h.Disk.Load(host.TableArrivals.Key(0), &b.arrivals)
	b.saved = b.arrivals
	h.Disk.Evict = b.evict
	b.startQuota(limits.Quota)
	b.loadShards()
	b.loadSegments()
	b.loadListed()
	b.resumeFresh()
	return b
}

// Resume takes up the work that was under way when the node stopped.
func (b *Boxes) Resume() {
	b.fileEarlier()
	b.wake()
}

// Pending reports whether Flush has work.
func (b *Boxes) Pending() bool { return len(b.dirty)+len(b.segments.changed) > 0 }

// Flush saves what has changed in this round. No run may be added or removed between it and the round's end.
func (b *Boxes) Flush() {
	if b.saved != b.arrivals {
		b.saved = b.arrivals
		b.h.Disk.Save(host.TableArrivals.Key(0), &b.arrivals)
	}
	b.saveBlocks()
	b.saveSegments()
	b.saveSpilled()
	if b.pressed() {
		b.fileDue()
	}
	b.wake()
}

// Arrived is past the arrival of every run that has reached this node. No mailbox has ever ended later.
func (b *Boxes) Arrived() uint64 { return uint64(b.arrivals) }

// Usage is what a mailbox holds. On disk it is a tally of the runs that have keys, and is absent if there are none.
type Usage struct {
	Front, End   uint64 // Front <= each run's arrival < End
	Notes, Bytes uint64
}

// Code implements codec.Value.
func (u *Usage) Code(c *codec.Coder) {
	codec.Uint(c, &u.Front)
	codec.Uint(c, &u.End)
	codec.Uint(c, &u.Notes)
	codec.Uint(c, &u.Bytes)
}

// A Stored is a run as this replica holds it.
type Stored struct {
	format.Run
	Arrival uint64
}

// A Ref is enough of a Stored to delete it, without its bodies.
type Ref struct {
	format.Position
	Arrival      uint64
	Notes, Bytes uint64
}

// Ref returns the run's Ref.
func (r *Stored) Ref() Ref { return Ref{r.Position, r.Arrival, uint64(len(r.Notes)), uint64(r.Size())} }

func (b *Boxes) key(t host.Table, mailbox format.Address) host.Key {
	return t.Key(b.h.Net.ShardOf(mailbox)).Name(mailbox)
}

func (b *Boxes) shardOf(mailbox format.Address) *shard { return &b.shards[b.h.Net.ShardOf(mailbox)] }

// Usage returns what a mailbox holds.
func (b *Boxes) Usage(mailbox format.Address) Usage {
	s := b.shardOf(mailbox)
	u := b.keyed(s, mailbox)
	if box := s.box(&mailbox); box != nil {
		if u.Notes == 0 {
			u.Front = s.entries[box.first].arrival
		}
		u.End = s.entries[box.last].arrival + 1
		u.Notes += uint64(box.notes)
		u.Bytes += box.bytes
	}
	return u
}

// Find returns a mailbox's run at a position.
func (b *Boxes) Find(mailbox format.Address, p format.Position) (r Stored, found bool) {
	at, found := b.locate(mailbox, p)
	if found {
		r = b.load(at, p)
	}
	return r, found
}

// FindIDs is Find for a reader that needs no sealed bytes. The notes may lack them.
func (b *Boxes) FindIDs(mailbox format.Address, p format.Position) (notes []format.Note, ref Ref, found bool) {
	at, found := b.locate(mailbox, p)
	if !found {
		return nil, ref, false
	}
	number, slot := blockOf(at.Arrival)
	if k := b.block(number); k.live.Has(slot) {
		h := k.readParts(b.h.Disk, slot, kv.Head)
		return h.Notes, Ref{p, at.Arrival, uint64(len(h.Notes)), h.size}, true
	}
	r := b.load(at, p)
	return r.Notes, r.Ref(), true
}

func (b *Boxes) locate(mailbox format.Address, p format.Position) (at slot, found bool) {
	s := b.shardOf(mailbox)
	if i := s.find(p); i != 0 {
		return slot{mailbox, s.entries[i].arrival}, *s.mailbox(i) == mailbox
	}
	if !s.hasKeys {
		return at, false
	}
	var keyed slot
	found = b.h.Disk.Load(entryKey(s.id, p), &keyed)
	return keyed, found && keyed.Mailbox == mailbox
}

// LastFiled returns the number of the last run that a lane holds, if that is past a position, and otherwise the position's.
func (b *Boxes) LastFiled(shard format.Shard, p format.Position) uint64 {
	s, last := &b.shards[shard], p.Seq
	if ids := s.from(p); len(ids) > 0 {
		last = max(last, s.entries[ids[len(ids)-1]].seq)
	}
	b.scanLaneKeys(s, format.Position{Lane: p.Lane, Seq: last + 1}, func(key, _ []byte) bool {
		last = host.LastUint(key)
		return true
	})
	return last
}

// Drained reports whether a lane holds no run.
func (b *Boxes) Drained(shard format.Shard, lane format.Lane) bool {
	s, start := &b.shards[shard], format.Position{Lane: lane}
	drained := len(s.from(start)) == 0
	b.scanLaneKeys(s, start, func(_, _ []byte) bool {
		drained = false
		return false
	})
	return drained
}

func (b *Boxes) scanLaneKeys(s *shard, from format.Position, visit func(key, value []byte) bool) {
	if s.hasKeys {
		b.h.Disk.Scan(entryKey(s.id, from), host.TableEntry.Key(s.id).Lane(from.Lane).End(), visit)
	}
}

// ScanLane visits the runs that a lane still holds past a position, until visit returns false.
func (b *Boxes) ScanLane(shard format.Shard, after format.Position, visit func(*Stored) bool) {
	after.Seq++
	s := &b.shards[shard]
	indexed, more := s.from(after), true
	var r Stored
	visitIndexed := func(before uint64) {
		for ; more && len(indexed) > 0 && s.entries[indexed[0]].seq < before; indexed = indexed[1:] {
			r = b.read(s.entries[indexed[0]].arrival)
			more = visit(&r)
		}
	}
	b.scanLaneKeys(s, after, func(key, value []byte) bool { // a run that is set aside may have a key, while an earlier one has none
		p := format.Position{Lane: after.Lane, Seq: host.LastUint(key)}
		visitIndexed(p.Seq)
		if more {
			var at slot
			host.MustDecode(value, &at)
			r = b.load(at, p)
			more = visit(&r)
		}
		return more
	})
	visitIndexed(math.MaxUint64)
}

// Scan visits a mailbox's runs that arrived in [from, to), until visit returns false. It must not change their notes.
func (b *Boxes) Scan(mailbox format.Address, from, to uint64, visit func(*Stored) bool) {
	s, more := b.shardOf(mailbox), true
	var r Stored
	b.scanRunKeys(s, mailbox, from, to, func(arrival uint64, value []byte) bool {
		r = b.follow(arrival, value)
		more = visit(&r)
		return more
	})
	box := s.box(&mailbox)
	if !more || box == nil {
		return
	}
	for i := s.seek(box, from); more && i != 0 && s.entries[i].arrival < to; i = s.entries[i].next {
		r = b.read(s.entries[i].arrival)
		more = visit(&r)
	}
}

// Remove deletes runs that are held and wholly consumed. No run that stays arrived before front.
func (b *Boxes) Remove(mailbox format.Address, refs []Ref, front uint64) {
	s := b.shardOf(mailbox)
	var keyed []Ref
	for _, r := range refs {
		b.OnUnfile(s.id, r.Position)
		b.free(r.Arrival, r.Bytes)
		if i := s.find(r.Position); i != 0 {
			s.remove(i)
		} else {
			keyed = append(keyed, r)
		}
	}
	b.removeKeyed(s, mailbox, keyed, front)
	b.fadeShares(mailbox, refs)
}
