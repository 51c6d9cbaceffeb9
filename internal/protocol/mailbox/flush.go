package mailbox

import (
	"cmp"
	"slices"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/protocol/host"
	"noterelay.example/noterelay/internal/protocol/kv"
)

// A start rebuilds the index from the blocks of its runs. So the index stays small: once it lists enough
// filed runs, a flush writes them all to a sheet.
const (
	mostListedBytes = 128 << 20
	fetchedRunBytes = 16 << 10 // a start reads a block whole unless its runs are larger, and otherwise only their heads
	cheapToMove     = 4096     // entries
	trimCost        = 8        // what moving an entry counts for, in rows
)

// list counts a run that is filed and in the index.
func (b *Boxes) list(s *shard, r *format.Run, ref Ref) {
	c := &b.catalog
	digest := c.digest(&r.Notes[0].To, r.Position, len(r.Notes), func(i int) *format.NoteID { return &r.Notes[i].ID })
	s.entries[s.find(r.Position)].filing = filing{digest, markOf(r)}
	number, _ := blockOf(ref.Arrival)
	c.listed = listed{c.listed.runs + 1, c.listed.bytes + ref.Bytes, (number + 1) * kv.BlockSlots}
	if c.stepping {
		c.owed += rowsPerRun
	}
}

// loadListed indexes the filed runs that have neither rows nor keys.
func (b *Boxes) loadListed() {
	unkeyed := slices.MinFunc(b.shards, func(x, y shard) int { return cmp.Compare(x.spilled, y.spilled) }).spilled
	first, _ := blockOf(max(b.catalog.covered, uint64(unkeyed)))
	var blocks []*block
	b.h.Disk.Scan(blockKey(first), host.TableBlock.Key(0).End(), func(key, value []byte) bool {
		k := &block{number: host.LastUint(key)}
		host.MustDecode(value, k)
		if k.placed() && b.h.Disk.Get(freshKey(k.arrival(0))) == nil {
			blocks = append(blocks, k)
		}
		return true
	})
	for _, k := range blocks {
		if k.bytes <= fetchedRunBytes*uint64(k.live.Len()) {
			b.h.Disk.Segments().Fetch(k.place)
		}
	}
	for _, k := range blocks {
		for slot := range k.live.All() {
			h := k.readParts(b.h.Disk, slot, kv.Head)
			if s, ref := b.shardOf(h.Mailbox()), h.ref(k.arrival(slot)); !s.keyed(ref.Arrival) {
				s.add(new(h.Mailbox()), ref)
				b.list(s, &h.Run, ref)
			}
		}
	}
}

// flushDue also waits while the fresh runs far outnumber the filed ones, since the index keeps those by moving them.
func (b *Boxes) flushDue() bool {
	c := &b.catalog
	if c.flushing || c.listed.runs < uint64(b.limits.IndexRuns) && c.listed.bytes < mostListedBytes {
		return false
	}
	fresh := 0
	for _, k := range b.fresh {
		fresh += k.live.Len()
	}
	return c.listed.runs+cheapToMove >= uint64(fresh) || c.listed.bytes >= mostListedBytes
}

func (b *Boxes) beginFlush() {
	c := &b.catalog
	out := &sheet{from: c.covered, to: c.listed.to, live: host.Count(c.listed.runs), busy: true}
	rest := b.shards
	var boxes []namedBox
	refill := func(rows []row) ([]row, supply) {
		if len(rest) == 0 {
			return rows, exhausted
		}
		s := &rest[0]
		boxes, rest = b.sortedBoxes(boxes[:0], s, out.to), rest[1:]
		return b.appendLaneRows(s.appendMailboxRows(rows, boxes, out.to), s, out.to), refilled
	}
	b.begin(&job{Boxes: b, out: out, sources: []*source{{refill: refill}}})
	c.listed, c.flushing = listed{}, true
}

type namedBox struct {
	name  uint64
	first id
}

// sortedBoxes appends the mailboxes that have a run from before an arrival.
func (b *Boxes) sortedBoxes(boxes []namedBox, s *shard, before uint64) []namedBox {
	for i := range s.boxes {
		if box := &s.boxes[i]; box.first != 0 && s.entries[box.first].arrival < before {
			boxes = append(boxes, namedBox{b.groupOf(&box.address).name, box.first})
		}
	}
	slices.SortFunc(boxes, func(x, y namedBox) int { return cmp.Compare(x.name, y.name) })
	return boxes
}

func (s *shard) appendMailboxRows(rows []row, boxes []namedBox, before uint64) []row {
	start := 0 // of the last group
	for n, box := range boxes {
		shared := n > 0 && box.name == boxes[n-1].name
		if !shared {
			start = len(rows)
		}
		for i := box.first; i != 0 && s.entries[i].arrival < before; i = s.entries[i].next {
			e := &s.entries[i]
			rows = append(rows, row{rowKey{group{mailboxesOf(s.id).kind, box.name}, e.arrival}, e.arrival, e.digest, e.mark, uint32(e.notes), e.bytes})
		}
		if shared {
			slices.SortFunc(rows[start:], func(x, y row) int { return cmp.Compare(x.order, y.order) })
		}
	}
	return rows
}

// appendLaneRows also has each lane save its length, so that a start need not look for that in the sheets.
func (b *Boxes) appendLaneRows(rows []row, s *shard, before uint64) []row {
	lanes := slices.SortedFunc(slices.Values(s.lanes), func(x, y laneList) int {
		return cmp.Or(cmp.Compare(x.name.Operator, y.name.Operator), cmp.Compare(x.name.Epoch, y.name.Epoch))
	})
	for _, l := range lanes {
		g, start := laneGroup(s.id, l.name), len(rows)
		for _, i := range l.ids {
			if e := &s.entries[i]; e.arrival < before {
				rows = append(rows, row{rowKey: rowKey{g, e.seq}, arrival: e.arrival})
			}
		}
		if len(rows) > start {
			b.OnUnfile(s.id, format.Position{Lane: l.name, Seq: rows[len(rows)-1].order})
		}
	}
	return rows
}

// trimIndex takes the runs of a finished flush out of some shards' indexes. It returns what is left of a step's rows.
func (b *Boxes) trimIndex(rows int) int {
	c := &b.catalog
	if b.shards[len(b.shards)-1].covered == c.covered {
		return rows
	}
	for ; c.trimmed < len(b.shards); c.trimmed++ {
		if rows <= 0 {
			return 0
		}
		s := &b.shards[c.trimmed]
		c.kept = s.keepFrom(c.covered, c.kept[:0])
		s.covered = c.covered
		rows -= trimCost * (1 + s.runs)
	}
	c.trimmed, c.kept, c.flushing, c.sheets[len(c.sheets)-1].busy = 0, nil, false, false
	return rows
}

// shrinkSome gives back the memory that a burst has left in the next few shards' indexes.
func (b *Boxes) shrinkSome() {
	for range 8 {
		b.shrunk = (b.shrunk + 1) % len(b.shards)
		if s := &b.shards[b.shrunk]; s.roomy() {
			s.keepFrom(0, nil)
		}
	}
}
