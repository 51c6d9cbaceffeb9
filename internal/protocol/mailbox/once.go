package mailbox

import (
	"noterelay.example/noterelay/internal/protocol/host"
	"noterelay.example/noterelay/internal/protocol/kv"
)

// While the disk is bound by its bytes, each run is written once. Its round writes it straight to a segment, and
// leaves only an empty record in the log. Such a block is fresh like any other, but it has a place already, so filing it
// writes nothing. What is consumed stays in the segment as garbage, and is cleaned once the disk has time again.
const (
	leastPlaced  = 1024 // parts of a segment; a smaller block is not worth a sync
	garbageShare = 8    // of the free space, which may await cleaning meanwhile
)

func (b *Boxes) writesOnce() bool {
	return b.h.Disk.Segments().Bound() && !b.reclaiming.low && b.segments.garbage <= b.diskFree/garbageShare
}

func (k *block) placed() bool { return k.place.Segment != 0 }

// placeInRound saves a new block in a segment, if that pays, and reports whether it did.
func (b *Boxes) placeInRound(k *block) bool {
	g, f, files := &b.segments, k.fresh, b.h.Disk.Segments()
	if f.size < files.FullAt()/leastPlaced || !b.writesOnce() {
		return false
	}
	if k == b.open {
		b.closeBlock()
	}
	if f.saved > 0 { // the next block will be new
		return false
	}
	if g.ofRounds == nil {
		g.ofRounds = g.begin()
	}
	s := b.segment(g.ofRounds.number)
	k.place = files.WriteInRound(s.number, k.live, recorder(f.runs))
	s.length, s.written, s.live, s.writes = k.place.Offset+k.place.Size, s.written+k.bytes, s.live+k.bytes, s.writes+1
	b.h.Disk.Insert(memberKey(s.number, k.number), new(host.Count))
	f.unsynced = true
	b.h.AfterSync(func() {
		f.unsynced = false
		b.segment(s.number).writes--
	})
	return true
}

// endRounds has the next round begin another segment, if this one is full or no longer of use. It may be cleaned from then on.
func (b *Boxes) endRounds() {
	if g := &b.segments; g.ofRounds != nil && (g.ofRounds.written >= b.h.Disk.Segments().FullAt() || !b.writesOnce()) {
		b.segment(g.ofRounds.number)
		g.ofRounds = nil
	}
}

// filePlaced writes nothing, but must not overtake the blocks before it.
func (b *Boxes) filePlaced(k *block) {
	f := k.fresh
	b.segments.writes = append(b.segments.writes, write{block: k.number, done: func() (kv.Place, bool) { return kv.Place{}, !f.unsynced }})
}

// loadPlaced reads the runs that a fresh block still holds from its segment.
func (k *block) loadPlaced(disk *host.Disk) (runs arrivals) {
	for slot := range k.live.All() {
		runs = append(append(runs, make(arrivals, slot-len(runs))...), k.read(disk, slot))
	}
	return runs
}
