package disk

import (
	"fmt"
	"maps"
	"slices"

	"noterelay.example/noterelay/internal/protocol/kv"
)

// segmentBytes is small, so that a few notes fill a segment.
const segmentBytes = 4 << 10

// A block is its records, by slot.
type block map[int]kv.Record

// segments implements kv.Segments, and panics if a caller breaks that contract.
type segments struct {
	files   map[uint64][]block // a place counts in blocks
	newest  uint64
	growing map[uint64]bool
	pending []*write // a crash loses these
	asked   int
	cold    map[kv.Place]bool

	bound    func() bool // or nil
	ofRounds uint64      // the segment that they last wrote to
}

type write struct {
	segment uint64
	block   block
	polls   int // before it is durable
	place   kv.Place
}

func (g *segments) clone() segments {
	files := map[uint64][]block{}
	for number, blocks := range g.files {
		files[number] = slices.Clone(blocks)
	}
	return segments{files: files}
}

func (g *segments) FullAt() uint64 { return segmentBytes }

func (g *segments) Keep(lengths map[uint64]uint64) {
	g.newest, g.growing, g.pending, g.cold = 0, map[uint64]bool{}, nil, map[kv.Place]bool{}
	maps.DeleteFunc(g.files, func(number uint64, _ []block) bool { return lengths[number] == 0 })
	for number, length := range lengths {
		if uint64(len(g.files[number])) < length {
			panic(fmt.Sprintf("segment %d is missing or short", number))
		}
		for offset := range length {
			g.cold[kv.Place{Segment: number, Offset: offset, Size: 1}] = true
		}
	}
}

func (g *segments) Write(segment uint64, slots kv.Slots, _ uint64, record kv.Recorder) kv.Writing {
	if !g.growing[segment] && (segment <= g.newest || g.files[segment] != nil) {
		panic(fmt.Sprintf("a write to segment %d, which is closed", segment))
	}
	g.asked++
	w := &write{segment: segment, block: blockOf(slots, record), polls: g.asked % 3 / 2}
	g.newest, g.growing[segment], g.pending = max(g.newest, segment), true, append(g.pending, w)
	return func() (kv.Place, bool) {
		if w.polls > 0 {
			w.polls--
			return kv.Place{}, false
		}
		for w.place.Size == 0 {
			g.finishNext()
		}
		return w.place, true
	}
}

func (g *segments) Bound() bool { return g.bound != nil && g.bound() }

func (g *segments) WriteInRound(segment uint64, slots kv.Slots, record kv.Recorder) kv.Place {
	if segment != g.ofRounds && (segment <= g.newest || g.files[segment] != nil) {
		panic(fmt.Sprintf("a round writes to segment %d, which is closed", segment))
	}
	g.newest, g.ofRounds = max(g.newest, segment), segment
	return g.add(segment, blockOf(slots, record))
}

func blockOf(slots kv.Slots, record kv.Recorder) block {
	b := block{}
	for slot := range slots.All() {
		b[slot] = kv.Record{record([]byte{}, slot, kv.Head), record(nil, slot, kv.Body)}
	}
	return b
}

func (g *segments) finishNext() {
	w := g.pending[0]
	g.pending = g.pending[1:]
	w.place = g.add(w.segment, w.block)
}

func (g *segments) add(segment uint64, b block) kv.Place {
	if g.files == nil {
		g.files = map[uint64][]block{}
	}
	g.files[segment] = append(g.files[segment], b)
	return kv.Place{Segment: segment, Offset: uint64(len(g.files[segment]) - 1), Size: 1}
}

func (g *segments) Copy(segment uint64, slots kv.Slots, from kv.Place) kv.Writing {
	return g.Write(segment, slots, 0, func(_ []byte, slot int, part kv.Part) []byte { return g.Read(from, slot, part)[part] })
}

func (g *segments) Read(at kv.Place, slot int, last kv.Part) (record kv.Record) {
	if blocks := g.files[at.Segment]; at.Offset < uint64(len(blocks)) && blocks[at.Offset][slot][kv.Head] != nil {
		whole := blocks[at.Offset][slot]
		copy(record[:last+1], whole[:])
		return record
	}
	panic(fmt.Sprintf("a read of slot %d at %+v, which is not on the disk", slot, at))
}

// Fetch finds a block in memory if it was written or asked for since the start.
func (g *segments) Fetch(at kv.Place) bool {
	cold := g.cold[at]
	delete(g.cold, at)
	return !cold
}

func (g *segments) Peek(at kv.Place, slot int) (kv.Record, bool) {
	if !g.Fetch(at) {
		return kv.Record{}, false
	}
	return g.Read(at, slot, kv.Body), true
}

func (g *segments) End(segment uint64) { delete(g.growing, segment) }

func (g *segments) Remove(segment uint64) {
	if g.files[segment] == nil || slices.ContainsFunc(g.pending, func(w *write) bool { return w.segment == segment }) {
		panic(fmt.Sprintf("the removal of segment %d, which is gone or still being written", segment))
	}
	delete(g.files, segment)
	g.End(segment)
}
