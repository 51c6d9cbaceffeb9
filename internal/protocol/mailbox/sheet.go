package mailbox

import (
	"sort"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/protocol/host"
	"noterelay.example/noterelay/internal/protocol/kv"
)

// A sheet has the sorted rows of the runs that arrived in a range, in segments of its own. It never changes.
// A run's block says whether the run is still held, so a row may be dead, and a removal writes to no sheet.
type sheet struct {
	from, to  uint64 // arrivals
	blocks    []sheetBlock
	runs      uint64   // that have rows
	most      uint64   // the bytes of the fullest mailbox that has no tally
	untallied []uint64 // by shard: about the bytes of all such mailboxes

	live    host.Count // runs that are still held
	tallies []tally    // in order
	dirty   bool
	changed []*tally
	filter  filter
	busy    bool // a job has it
}

// A sheetBlock has a page in each slot from 1 on. Slot 0 has the first row of each of those, its fence.
type sheetBlock struct {
	first rowKey
	pages uint16
	place kv.Place

	dead kv.Slots // the pages that were seen to have no live row
}

// A tally adds up a mailbox's live rows in a sheet, where they are too many to read for that.
type tally struct {
	group
	Usage
	dirty bool
}

func (sh *sheet) Code(c *codec.Coder) {
	codec.Uint(c, &sh.to)
	codec.Uint(c, &sh.runs)
	codec.Uint(c, &sh.most)
	codec.Each(c, &sh.untallied, format.MaxShards, codec.Uint)
	codec.Each(c, &sh.blocks, 1<<30, func(c *codec.Coder, k *sheetBlock) {
		codec.Uint(c, &k.first.kind)
		codec.Uint(c, &k.first.name)
		codec.Uint(c, &k.first.order)
		codec.Uint(c, &k.pages)
		codePlace(c, &k.place)
	})
}

func (t *tally) Code(c *codec.Coder) {
	codec.Uint(c, &t.kind)
	codec.Uint(c, &t.name)
	t.Usage.Code(c)
}

func (sh *sheet) key() host.Key { return host.TableSheet.Key(0).Uint(sh.from) }

func (sh *sheet) liveKey() host.Key { return host.TableTally.Key(1).Uint(sh.from) }

func (sh *sheet) talliesKey() host.Key { return host.TableTally.Key(0).Uint(sh.from) }

func (sh *sheet) tallyKey(t *tally) host.Key { return sh.talliesKey().Uint(t.kind).Uint(t.name) }

// tally returns nil if a mailbox has none.
func (sh *sheet) tally(g group) *tally {
	i := sort.Search(len(sh.tallies), func(i int) bool { return !sh.tallies[i].before(g) })
	if i == len(sh.tallies) || sh.tallies[i].group != g {
		return nil
	}
	return &sh.tallies[i]
}

func (sh *sheet) covers(arrival uint64) bool { return sh.from <= arrival && arrival < sh.to }

// segments visits the sheet's segments, with their lengths.
func (sh *sheet) segments(visit func(number, length uint64) bool) {
	for i := range sh.blocks {
		at := sh.blocks[i].place
		if last := i+1 == len(sh.blocks) || sh.blocks[i+1].place.Segment != at.Segment; last && !visit(at.Segment, at.Offset+at.Size) {
			return
		}
	}
}

// A patience says whether a read may wait for the disk.
type patience bool

const (
	patient   patience = true
	impatient patience = false // it has the disk begin, and gives up
)

func (b *Boxes) record(at kv.Place, slot int, p patience) (_ kv.Record, read bool) {
	if p == patient {
		return b.h.Disk.Segments().Read(at, slot, kv.Body), true
	}
	return b.h.Disk.Segments().Peek(at, slot)
}

// How many blocks' fences stay in memory, at 12 KiB each, and how many pages, at 6 KiB.
const (
	cachedFences = 4096
	cachedPages  = 61
)

type cachedPage struct {
	block kv.Place
	slot  int
	rows  []row
}

// page returns a page's rows, valid until the next call, or nil if it gave up.
func (b *Boxes) page(block kv.Place, slot int, p patience) []row {
	cached := &b.catalog.pages[(block.Segment*31+block.Offset*7+uint64(slot))%cachedPages]
	if cached.block != block || cached.slot != slot {
		record, read := b.record(block, slot, p)
		if !read {
			return nil
		}
		*cached = cachedPage{block, slot, decodePage(cached.rows[:0], record[kv.Body])}
	}
	return cached.rows
}

// fences returns nil if it gave up.
func (b *Boxes) fences(k *sheetBlock, p patience) []rowKey {
	fences, found := b.catalog.fences.Get(k.place)
	if found {
		return fences
	}
	if rows := b.page(k.place, 0, p); rows != nil {
		fences = make([]rowKey, len(rows))
		for i := range rows {
			fences[i] = rows[i].rowKey
		}
		b.catalog.fences.Add(k.place, fences)
	}
	return fences
}

// A sheetScan visits the live rows in [from, to).
type sheetScan struct {
	*Boxes
	from, to rowKey
	patience patience
	stopped  bool // by a visit, or because it gave up
}

// through reports whether it came to the end of its range. The visit is no field, since it would then be allocated.
func (s sheetScan) through(sh *sheet, visit func(row) bool) bool {
	i := sort.Search(len(sh.blocks), func(i int) bool { return s.from.less(&sh.blocks[i].first) })
	for i = max(i-1, 0); !s.stopped && i < len(sh.blocks) && sh.blocks[i].first.less(&s.to); i++ {
		if k := &sh.blocks[i]; k.dead.Len() < int(k.pages) {
			s.scanBlock(k, visit)
		}
	}
	return !s.stopped
}

func (s *sheetScan) scanBlock(k *sheetBlock, visit func(row) bool) {
	fences := s.fences(k, s.patience)
	s.stopped = fences == nil
	i := sort.Search(len(fences), func(i int) bool { return s.from.less(&fences[i]) })
	for i = max(i-1, 0); !s.stopped && i < len(fences) && fences[i].less(&s.to); i++ {
		if !k.dead.Has(i + 1) {
			s.scanPage(k, i+1, visit)
		}
	}
}

// scanPage remembers a page that is all dead, so a desk that drains its backlog steps over each only once.
func (s *sheetScan) scanPage(k *sheetBlock, slot int, visit func(row) bool) {
	rows := s.page(k.place, slot, s.patience)
	s.stopped = rows == nil
	i := sort.Search(len(rows), func(i int) bool { return !rows[i].less(&s.from) })
	dead := 0
	for ; !s.stopped && i < len(rows) && rows[i].less(&s.to); i++ {
		if s.lives(rows[i].arrival) {
			s.stopped = !visit(rows[i])
			rows = s.page(k.place, slot, patient) // the visit may have read others
		} else {
			dead++
		}
	}
	if !s.stopped && dead == len(rows) {
		k.dead.Add(slot)
	}
}
