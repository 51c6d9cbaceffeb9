package mailbox

import (
	"slices"
	"time"

	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/protocol/host"
	"noterelay.example/noterelay/internal/protocol/kv"
)

// A segment goes with the last of its runs. One that is a third garbage is cleaned,
// which copies what is left of its blocks to the newest segment. While its runs are going fast, that waits until it is half garbage.
const (
	tickEvery  = 100 * time.Millisecond // while there is work; each tick's writes share one sync
	cleanAfter = 2 * time.Second        // in which a desk that drains its backlog empties the segment itself
	goingFast  = 256                    // parts of a segment, of which one goes in that time

	// A tick copies a tenth of what is due, so that a large backlog goes in seconds and a small one delays nobody.
	cleanTicks = 10
	leastStep  = 1 << 20 // bytes
)

// A segment's sizes are those of its runs, except for its length.
type segment struct {
	length        uint64 // of the file, as far as any block was pointed to
	written, live uint64

	number  uint64
	writes  int // that are not finished
	dirty   bool
	cleanAt time.Duration // or 0, if it is not wasteful
	listed  uint64        // what was live when it was found so
	cleaned uint64        // the block at which cleaning goes on
}

func (s *segment) Code(c *codec.Coder) {
	codec.Uint(c, &s.length)
	codec.Uint(c, &s.written)
	codec.Uint(c, &s.live)
}

func segmentKey(number uint64) host.Key { return host.TableSegment.Key(0).Uint(number) }

func memberKey(segment, block uint64) host.Key {
	return host.TableMember.Key(0).Uint(segment).Uint(block)
}

// segments is what the mailboxes know of the disk's segments.
type segments struct {
	all      map[uint64]*segment
	changed  []*segment
	wasteful []*segment // in the order of their cleaning
	newest   *segment   // takes the next block, or is nil
	ofRounds *segment   // takes those that rounds write, or is nil
	garbage  uint64     // in the wasteful ones, at the last tick
	last     uint64     // the highest number so far
	writes   []write
	ticking  bool
}

// A write is a block on its way into a segment.
type write struct {
	block uint64
	copy  bool
	done  kv.Writing
}

// segment returns a segment, and has its record saved at the end of the round.
func (b *Boxes) segment(number uint64) *segment {
	s := b.segments.all[number]
	if s == nil {
		host.Damaged("a block is in a segment that is gone")
	}
	if !s.dirty {
		s.dirty = true
		b.segments.changed = append(b.segments.changed, s)
	}
	return s
}

func (b *Boxes) loadSegments() {
	g := &b.segments
	g.all = map[uint64]*segment{}
	lengths := map[uint64]uint64{}
	b.h.Disk.ScanAll(host.TableSegment.Key(0), func(key, value []byte) {
		s := &segment{number: host.LastUint(key)}
		host.MustDecode(value, s)
		g.all[s.number], g.last, lengths[s.number] = s, s.number, s.length
		b.cleanIfWasteful(s)
	})
	for _, sh := range b.catalog.sheets {
		for number, length := range sh.segments {
			g.last, lengths[number] = max(g.last, number), length
		}
	}
	b.h.Disk.Segments().Keep(lengths)
	// No number may come twice, not even after a restore: a backup's file of that name would pass for the new one.
	g.last += uint64(b.h.Rand.Uint32())
}

// write begins to write what is left of a block to the newest segment.
func (b *Boxes) write(k *block, begin func(segment uint64) kv.Writing) {
	g := &b.segments
	if g.newest == nil || g.newest.written >= b.h.Disk.Segments().FullAt() {
		b.endNewest()
		g.newest = g.begin()
	}
	g.newest.written += k.bytes
	g.newest.writes++
	g.writes = append(g.writes, write{k.number, k.placed(), begin(g.newest.number)})
}

func (g *segments) begin() *segment {
	s := &segment{number: g.nextNumber()}
	g.all[s.number] = s
	return s
}

func (g *segments) nextNumber() uint64 {
	g.last++
	return g.last
}

func (b *Boxes) endNewest() {
	if g := &b.segments; g.newest != nil {
		b.h.Disk.Segments().End(g.newest.number)
		g.newest = nil
	}
}

// finishWrites points to the blocks that have become durable.
func (b *Boxes) finishWrites() {
	for g := &b.segments; len(g.writes) > 0; g.writes[0], g.writes = (write{}), g.writes[1:] {
		place, done := g.writes[0].done()
		if !done {
			return
		}
		if place.Segment != 0 {
			s := b.segment(place.Segment)
			s.writes--
			s.length = place.Offset + place.Size
		}
		if b.look(g.writes[0].block).empty() {
			continue
		}
		k := b.change(g.writes[0].block)
		if place.Segment != 0 {
			b.move(k, place)
		}
		b.shelve(k)
		if !g.writes[0].copy {
			b.filed(k)
		}
	}
}

func (b *Boxes) move(k *block, to kv.Place) {
	b.segment(to.Segment).live += k.bytes
	b.h.Disk.Insert(memberKey(to.Segment, k.number), new(host.Count))
	if k.placed() {
		b.h.Disk.Delete(memberKey(k.place.Segment, k.number))
		b.segment(k.place.Segment).live -= k.bytes
	}
	k.place = to
}

func (b *Boxes) saveSegments() {
	g := &b.segments
	for _, s := range g.changed {
		s.dirty = false
		if s.live == 0 && s.writes == 0 {
			b.deleteSegment(s)
		} else if s.live == 0 { // nothing points to it, so a start would delete it
			b.h.Disk.Delete(segmentKey(s.number))
		} else {
			b.h.Disk.Save(segmentKey(s.number), s)
			b.cleanIfWasteful(s)
		}
	}
	clear(g.changed)
	g.changed = g.changed[:0]
}

func (b *Boxes) deleteSegment(s *segment) {
	g := &b.segments
	if g.newest == s {
		g.newest = nil
	}
	if g.ofRounds == s {
		g.ofRounds = nil
	}
	delete(g.all, s.number)
	g.wasteful = slices.DeleteFunc(g.wasteful, func(other *segment) bool { return other == s })
	b.h.Disk.Delete(segmentKey(s.number))
	b.h.AfterSync(func() { b.h.Disk.Segments().Remove(s.number) })
}

func (s *segment) garbage() uint64 { return s.written - s.live }

// wastes reports whether a segment could be cleaned, and one part in so many of it is garbage.
func (b *Boxes) wastes(s *segment, parts uint64) bool {
	return s.cleanAt == 0 && s.writes == 0 && s != b.segments.ofRounds && parts*s.garbage() >= s.written && s.garbage() >= b.h.Disk.Segments().FullAt()/128
}

func (b *Boxes) cleanIfWasteful(s *segment) {
	if b.wastes(s, 3) {
		b.cleanIn(cleanAfter, s)
	}
}

func (b *Boxes) cleanIn(wait time.Duration, s *segment) {
	s.cleanAt, s.listed = b.h.Now+wait, s.live
	b.segments.wasteful = append(b.segments.wasteful, s)
	if b.segments.newest == s {
		b.endNewest()
	}
}

// clean begins to copy the next few blocks of a wasteful segment, once the last few are done.
func (b *Boxes) clean() {
	g := &b.segments
	b.putOffCleaning()
	g.garbage = 0
	for _, s := range g.wasteful {
		g.garbage += s.garbage()
	}
	if len(g.wasteful) == 0 || b.writesOnce() || b.h.Now < g.wasteful[0].cleanAt || slices.ContainsFunc(g.writes, func(w write) bool { return w.copy }) {
		return
	}
	left := b.cleanStep()
	for _, s := range g.wasteful {
		if left <= 0 || b.h.Now < s.cleanAt {
			return
		}
		b.h.Disk.Scan(memberKey(s.number, s.cleaned), memberKey(s.number+1, 0), func(key, _ []byte) bool {
			k := b.look(host.LastUint(key))
			s.cleaned = k.number + 1
			left -= int(k.bytes) + 2*host.KeyCost
			if !k.empty() {
				b.write(k, func(segment uint64) kv.Writing { return b.h.Disk.Segments().Copy(segment, k.live, k.place) })
			}
			return left > 0
		})
	}
}

// putOffCleaning spares a disk with room half of its copying: a third of garbage takes two bytes copied for each freed, and a half one.
func (b *Boxes) putOffCleaning() {
	var later []*segment
	b.segments.wasteful = slices.DeleteFunc(b.segments.wasteful, func(s *segment) bool {
		if b.reclaiming.low || b.h.Now < s.cleanAt || s.cleaned > 0 || s.listed-s.live <= s.written/goingFast || 2*s.garbage() >= s.written {
			return false
		}
		later = append(later, s)
		return true
	})
	for _, s := range later {
		b.cleanIn(cleanAfter, s)
	}
}

// cleanStep is at most half a segment, since the copies take room before they free any.
func (b *Boxes) cleanStep() int {
	var due uint64
	for _, s := range b.segments.wasteful {
		if b.h.Now >= s.cleanAt {
			due += s.live
		}
	}
	return int(max(leastStep, min(due/cleanTicks, b.h.Disk.Segments().FullAt()/2)))
}

// wake has the mailboxes tick for as long as they have work.
func (b *Boxes) wake() {
	g := &b.segments
	if g.ticking || !b.busy() {
		return
	}
	g.ticking = true
	b.h.Repeat(tickEvery, func() bool {
		b.finishWrites()
		b.fileDue()
		b.endRounds()
		b.clean()
		b.plan()
		b.shrinkSome()
		g.ticking = b.busy()
		return g.ticking
	})
}

func (b *Boxes) busy() bool {
	return len(b.fresh)+len(b.segments.writes)+len(b.segments.wasteful) > 0 || b.segments.ofRounds != nil || b.catalog.stepping
}
