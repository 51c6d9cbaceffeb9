// Package mailbox stores runs of notes, once each, and finds them two ways: by
// their place in a lane, for replicas, and by their arrival in a mailbox, for readers.
//
//	index.go    those two ways, in memory, for the latest runs
//	flush.go    moving its runs to a sheet, and rebuilding it at a start
//	catalog.go  the same two ways on disk, for all other runs
//	sheet.go, row.go, merge.go  the catalog's sorted files, and keeping them few
//	view.go     what they say of one mailbox
//	blocks.go   where a run's notes are
//	shelves.go  a cache of that
//	record.go   and how they are encoded there
//	fresh.go    a block's first moments, in memory and in the log
//	segments.go the rest of its life, and getting its space back
//	once.go     skipping the log, on a slow disk
//	warm.go     having the disk read it, while the loop goes on
//	keyed.go, unfiled.go  what earlier formats left
//	kept.go     consumed runs that a chain wants kept
//	quota.go, weight.go, deepest.go, evict.go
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
	ages     ages
	quota    quota
	lately   [8]format.Address // the mailboxes of some runs that were just filed
	deepest  format.Address

	shards  []shard
	shrunk  int // the last that was looked at for that
	catalog catalog

	blocks       map[uint64]*block // the fresh ones and the changed ones
	shelves      map[uint64]*shelf // a cache of the others
	lastBlock    *block            // that was asked for
	looked       block             // is that one, if it is not in blocks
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
	// Closed says whether a mailbox's chain is closed. It may be nil.
	Closed func(format.Address) bool
	// OnArrival is told of each run that is added, and OnFiled of each that is still there a moment later.
	OnArrival func(*format.Run)
	OnFiled   func(*format.Run)
	// OnUnfile is told of each run that is about to be removed, and of a lane's last that is about to leave the index.
	OnUnfile func(format.Shard, format.Position)
}

// A shard is what the mailboxes know of one.
type shard struct {
	index
	id      format.Shard
	covered uint64 // the runs that arrived before this have left the index
	tallied uint64 // at least the bytes in its mailboxes' tallies

	spilled    host.Count // the runs that arrived before this have keys
	hasKeys    bool       // it may have runs with keys
	hasWaiting bool       // and some of those may be in mailboxes, and not only set aside
	keyedBytes uint64     // about their size
	evicting   host.Key   // where evict goes on among those, or zero
}

// Limits are the sizes that the mailboxes keep to.
type Limits struct {
	Quota        uint64 // of one mailbox
	IndexRuns    int    // filed runs, at which the index is flushed
	FreshBytes   uint64
	ShelvedBytes int // of blocks' records
}

// LimitsFor returns the limits for a node with that much memory, or with plenty if it is 0.
// Only the cache of blocks gains from more than plenty.
func LimitsFor(memory int) Limits {
	const plenty = 1 << 30
	memory = cmp.Or(memory, plenty)
	return Limits{Quota: DefaultQuota, IndexRuns: RunsIn(min(memory, plenty) / 64), FreshBytes: uint64(min(memory, plenty) / 12), ShelvedBytes: memory / 16}
}

// RunsIn returns about how many runs an index of that size holds.
func RunsIn(indexBytes int) int {
	const runBytes = 128 // with a mailbox of its own
	return (indexBytes + runBytes - 1) / runBytes
}

// A tiny index makes tiny pages and blocks, so that a test's few runs fill several.
func (l *Limits) pageRows() int   { return min(2+l.IndexRuns/4, 128) }
func (l *Limits) blockPages() int { return min(2+l.IndexRuns/4, kv.BlockSlots-1) }

// deepRuns is how many runs of a mailbox in one sheet earn it a tally.
func (l *Limits) deepRuns() int { return 2 * l.pageRows() }

// New opens the mailboxes. Nobody else may know the secret. Set the hooks, and then call Resume.
func New(h *host.Host, limits Limits, secret [16]byte) *Boxes {
	b := &Boxes{h: h, limits: limits, diskFree: math.MaxUint64, blocks: map[uint64]*block{}, shelves: map[uint64]*shelf{}}
	h.Disk.Load(host.TableArrivals.Key(0), &b.arrivals)
	b.saved, b.ages = b.arrivals, ages{{b.Arrived(), h.Now}}
	h.Disk.Evict = b.evict
	b.loadShards()
	b.startQuota(limits.Quota)
	b.loadCatalog(secret)
	b.loadSegments()
	b.loadListed()
	b.resumeFresh()
	return b
}

// Resume takes up the work that was under way when the node stopped.
func (b *Boxes) Resume() {
	b.fileEarlier()
	b.dropContents()
	b.plan()
	b.wake()
}

// Pending reports whether Flush has work.
func (b *Boxes) Pending() bool { return len(b.dirty)+len(b.segments.changed) > 0 }

// Flush saves what has changed in this round. No run may be added or removed between it and the round's end.
func (b *Boxes) Flush() {
	if b.saved != b.arrivals {
		b.saved = b.arrivals
		b.ages.add(milestone{b.Arrived(), b.h.Now})
		b.h.Disk.Save(host.TableArrivals.Key(0), &b.arrivals)
	}
	b.saveBlocks()
	b.endRounds()
	b.saveSegments()
	b.saveSheets()
	if b.pressed() {
		b.fileDue()
	}
	b.wake()
}

// Arrived is past the arrival of every run that has reached this node. No mailbox has ever ended later.
func (b *Boxes) Arrived() uint64 { return uint64(b.arrivals) }

// Usage is what a mailbox holds.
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

func (u *Usage) add(more Usage) {
	if u.Notes == 0 && more.Notes > 0 {
		*u = more
	} else if more.Notes > 0 {
		*u = Usage{min(u.Front, more.Front), max(u.End, more.End), u.Notes + more.Notes, u.Bytes + more.Bytes}
	}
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
	b.addSheets(&u, b.view(s, &mailbox, patient))
	if box := s.box(&mailbox); box != nil {
		u.add(Usage{s.entries[box.first].arrival, s.entries[box.last].arrival + 1, uint64(box.notes), box.bytes})
	}
	return u
}

// Find returns a mailbox's run at a position.
func (b *Boxes) Find(mailbox format.Address, p format.Position) (Stored, bool) {
	if at, found := b.locate(mailbox, p); found {
		if r := b.load(at, p); r.Mailbox() == mailbox {
			return r, true
		}
	}
	return Stored{}, false
}

// FindIDs is Find for a reader that needs no sealed bytes. The notes may lack them.
func (b *Boxes) FindIDs(mailbox format.Address, p format.Position) (notes []format.Note, ref Ref, found bool) {
	at, found := b.locate(mailbox, p)
	if !found {
		return nil, ref, false
	}
	number, slot := blockOf(at.Arrival)
	if k := b.look(number); k.live.Has(slot) {
		h := k.readParts(b.h.Disk, slot, kv.Head)
		if h.Mailbox() != mailbox {
			return nil, ref, false
		}
		return h.Notes, h.ref(at.Arrival), true
	}
	r := b.load(at, p)
	return r.Notes, r.Ref(), true
}

// locate may find another mailbox's run in the sheets, since a lane's rows do not say whose they are.
func (b *Boxes) locate(mailbox format.Address, p format.Position) (at slot, found bool) {
	s := b.shardOf(mailbox)
	if i := s.find(p); i != 0 {
		return slot{mailbox, s.entries[i].arrival}, *s.mailbox(i) == mailbox
	}
	found = !b.scanLaneRows(s, p, p.Seq+1, func(arrival uint64) bool {
		at = slot{mailbox, arrival}
		return false
	})
	if found || !s.hasKeys {
		return at, found
	}
	var keyed slot
	found = b.h.Disk.Load(entryKey(s.id, p), &keyed)
	return keyed, found && keyed.Mailbox == mailbox
}

// LastFiled returns the number of the last run that a lane holds, if that is past a position, and otherwise the position's.
// The position must be past all that OnUnfile was told of.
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
	drained := len(s.from(start)) == 0 && b.scanLaneRows(s, start, noEnd, func(uint64) bool { return false })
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
	s, more := &b.shards[shard], true
	var r Stored
	visitUnkeyed := func(before uint64) {
		more = more && b.scanLaneRows(s, after, before, func(arrival uint64) bool {
			r = b.read(arrival)
			return visit(&r)
		})
		after.Seq = before
	}
	b.scanLaneKeys(s, after, func(key, value []byte) bool { // a run that is set aside may have a key, while an earlier one has none
		visitUnkeyed(host.LastUint(key))
		if more {
			var at slot
			host.MustDecode(value, &at)
			r = b.load(at, after)
			more = visit(&r)
		}
		return more
	})
	visitUnkeyed(noEnd)
}

// Scan visits a mailbox's runs that arrived in [from, to), until visit returns false.
// It must not change their notes, or read another mailbox.
func (b *Boxes) Scan(mailbox format.Address, from, to uint64, visit func(*Stored) bool) {
	b.scan(mailbox, from, to, patient, nil, visit)
}

func (b *Boxes) scan(mailbox format.Address, from, to uint64, p patience, skip Skip, visit func(*Stored) bool) (stop uint64, cold bool) {
	var r Stored
	b.scanArrivals(b.shardOf(mailbox), mailbox, from, to, func(l listing) bool {
		if skip != nil && l.mark != 0 && skip(l.mark) {
			return true
		}
		arrival := l.arrival
		number, slot := blockOf(arrival)
		if k := b.look(number); k.fresh != nil || !k.live.Has(slot) {
			r = b.follow(arrival, l.keyed)
		} else if record, read := b.record(k.place, slot, p); read {
			r = Stored{decodeRecord(record, kv.Body).Run, arrival}
		} else {
			stop, cold = arrival, true
			return false
		}
		return r.Mailbox() != mailbox || visit(&r)
	})
	return stop, cold
}

func (b *Boxes) scanArrivals(s *shard, mailbox format.Address, from, to uint64, visit func(listing) bool) {
	for keys := b.runKeys(s, mailbox, from, to); len(keys) > 0; keys = b.runKeys(s, mailbox, keys[len(keys)-1].arrival+1, to) {
		for _, k := range keys {
			if !visit(k) {
				return
			}
		}
	}
	b.scanMailboxRows(s, &mailbox, from, to, visit)
}

// Remove deletes runs that are held and wholly consumed. No run that stays arrived before front.
func (b *Boxes) Remove(mailbox format.Address, refs []Ref, front uint64) {
	s := b.shardOf(mailbox)
	var keyed []Ref
	var g group
	groupOnce := func() group {
		if g == (group{}) {
			g = b.groupOf(&mailbox)
		}
		return g
	}
	for _, r := range refs {
		b.OnUnfile(s.id, r.Position)
		if s.keyed(r.Arrival) || !b.holds(r.Arrival) {
			keyed = append(keyed, r)
			b.free(r.Arrival, r.Bytes)
			continue
		}
		b.release(r, groupOnce)
		if r.Arrival >= s.covered {
			s.remove(s.find(r.Position))
		}
	}
	b.removeKeyed(s, mailbox, keyed, front)
	b.fadeShares(mailbox, refs)
}
