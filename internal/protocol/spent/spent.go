// Package spent keeps the exact set of the note ids that one chain has consumed.
//
// Ids begin with their time, so they come nearly in order. The newest are kept
// in memory, where an uncommitted tail can take them back; the chain can always
// derive those again. Older ones are merged, thousands at a time, into sorted
// pages. An id of any age costs one page read at most, and a fresh one none.
package spent

import (
	"slices"
	"sort"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/protocol/host"
)

const (
	idSize      = len(format.NoteID{})
	pageIDs     = 256
	cachedPages = 128
	mergePages  = 64   // old ones that one Merge rewrites
	mergeIDs    = 8192 // that it moves, which takes under a millisecond
)

// A Set is the spent ids of one chain.
type Set struct {
	disk   *host.Disk
	prefix host.Key
	top    format.NoteID // no id in the pages is greater
	recent []entry       // ascending
	cache  []page        // ascending
}

// An entry is an id, and the transition that consumed it.
type entry struct {
	id format.NoteID
	by uint64
}

// A page holds every stored id in [from, last].
type page struct {
	from format.NoteID
	ids  []byte
}

func (p *page) last() format.NoteID { return format.NoteID(p.ids[len(p.ids)-idSize:]) }

// Open returns the set whose pages are under prefix, and reach up to top.
func Open(disk *host.Disk, prefix host.Key, top format.NoteID) *Set {
	return &Set{disk: disk, prefix: prefix, top: top}
}

// Recent is how many ids are in memory only.
func (s *Set) Recent() int { return len(s.recent) }

// Has reports whether a transition up to number consumed id. All that were merged count.
func (s *Set) Has(id format.NoteID, number uint64) bool {
	if i := below(s.recent, &id); i < len(s.recent) && s.recent[i].id == id {
		return s.recent[i].by <= number
	}
	return s.paged(id)
}

// below counts the entries that are less than id. Most ids belong near the end, so it searches from there in growing steps.
func below(entries []entry, id *format.NoteID) int {
	from, to := len(entries), len(entries)
	for step := 1; from > 0 && entries[from-1].id.Compare(*id) >= 0; step *= 2 {
		from, to = max(from-step, 0), from-1
	}
	return from + sort.Search(to-from, func(i int) bool { return entries[from+i].id.Compare(*id) >= 0 })
}

func (s *Set) paged(id format.NoteID) bool {
	if s.top == (format.NoteID{}) || id.Compare(s.top) > 0 {
		return false
	}
	ids := s.page(id).ids
	_, found := sort.Find(len(ids)/idSize, func(i int) int { return id.Compare(format.NoteID(ids[i*idSize:])) })
	return found
}

// page returns the page in which id, no greater than top, belongs.
func (s *Set) page(id format.NoteID) page {
	i := sort.Search(len(s.cache), func(i int) bool { return s.cache[i].last().Compare(id) >= 0 })
	if i < len(s.cache) && s.cache[i].from.Compare(id) <= 0 {
		return s.cache[i]
	}
	p := page{from: id}
	s.disk.Scan(s.prefix.Name(id), s.prefix.End(), func(_, value []byte) bool {
		p.ids = slices.Clone(value)
		return false
	})
	if len(p.ids) == 0 || len(p.ids)%idSize != 0 {
		host.Damaged("a page of spent ids is missing")
	}
	if first := format.NoteID(p.ids); first.Compare(id) < 0 {
		p.from = first
	}
	switch {
	case i < len(s.cache) && s.cache[i].last() == p.last():
		s.cache[i] = p
	case len(s.cache) < cachedPages:
		s.cache = slices.Insert(s.cache, i, p)
	default:
		s.cache = append(s.cache[:0], p)
	}
	return p
}

// Spend adds the ids that a transition consumes. If any is spent already, or
// repeated, it adds none and returns those.
func (s *Set) Spend(ids []format.NoteID, number uint64) (clashes []format.NoteID) {
	if len(ids) == 0 {
		return nil
	}
	ids = sorted(ids)
	// The pages are read upwards. A read tells of all from its id to the page's end, so downwards each id between two pages would need its own.
	var paged []bool
	for i := 0; i < len(ids) && ids[i].Compare(s.top) <= 0; i++ {
		paged = append(paged, s.paged(ids[i]))
	}
	at := len(s.recent)
	for i, id := range slices.Backward(ids) {
		at = below(s.recent[:at], &id)
		if at < len(s.recent) && s.recent[at].id == id || i > 0 && ids[i-1] == id || i < len(paged) && paged[i] {
			clashes = append(clashes, id)
		}
	}
	if len(clashes) == 0 {
		s.insert(ids, number)
	}
	slices.Reverse(clashes)
	return clashes
}

// Restore adds the ids of a transition that has been checked before.
func (s *Set) Restore(ids []format.NoteID, number uint64) { s.insert(sorted(ids), number) }

// insert merges from the back, where nearly all of the ids belong.
func (s *Set) insert(ids []format.NoteID, number uint64) {
	old := len(s.recent)
	s.recent = slices.Grow(s.recent, len(ids))[:old+len(ids)]
	for i, id := range slices.Backward(ids) {
		at := below(s.recent[:old], &id)
		copy(s.recent[at+i+1:], s.recent[at:old])
		s.recent[at+i], old = entry{id, number}, at
	}
}

// Unspend takes back the ids of the transitions past number, which are dropped.
func (s *Set) Unspend(number uint64) {
	s.recent = slices.DeleteFunc(s.recent, func(e entry) bool { return e.by > number })
}

// Merge moves ids of the transitions up to number, which must be committed, into
// the pages. It returns the new top, and whether it left some for another call.
// Those that it moved may be restored after a restart, and merged again.
func (s *Set) Merge(number uint64) (top format.NoteID, more bool) {
	ids, seen := make([]format.NoteID, 0, min(len(s.recent), mergeIDs)), 0
	for ; seen < len(s.recent) && len(ids) < mergeIDs; seen++ {
		if e := &s.recent[seen]; e.by <= number {
			ids = append(ids, e.id)
		}
	}
	more = seen < len(s.recent)
	for pages := 0; len(ids) > 0 && pages < mergePages; pages++ {
		ids = s.mergePage(ids)
	}
	left := slices.DeleteFunc(s.recent[:seen], func(e entry) bool { return e.by <= number && (len(ids) == 0 || e.id.Compare(ids[0]) < 0) })
	s.recent = append(left, s.recent[seen:]...)
	return s.top, more || len(ids) > 0
}

// mergePage merges the first ids into the page where they belong, and returns the rest.
// Ids that are above all the pages, as a wallet's nearly always are, get new ones and cost no read.
func (s *Set) mergePage(ids []format.NoteID) (rest []format.NoteID) {
	var old []byte
	if s.top != (format.NoteID{}) && ids[0].Compare(s.top) <= 0 {
		p := s.page(ids[0])
		old = p.ids
		if p.last() != s.top { // the last page also takes all that is beyond it
			count := sort.Search(len(ids), func(i int) bool { return ids[i].Compare(p.last()) > 0 })
			ids, rest = ids[:count], ids[count:]
		}
		s.disk.Delete(s.prefix.Name(p.last()))
		s.cache = slices.DeleteFunc(s.cache, func(c page) bool { return c.last() == p.last() })
	}
	merged := make([]byte, 0, len(old)+len(ids)*idSize)
	for _, id := range ids {
		for len(old) > 0 && format.NoteID(old).Compare(id) < 0 {
			merged, old = append(merged, old[:idSize]...), old[idSize:]
		}
		if len(old) == 0 || format.NoteID(old) != id {
			merged = append(merged, id[:]...)
		}
	}
	merged = append(merged, old...)

	count := len(merged) / idSize
	pages := (count + pageIDs - 1) / pageIDs // of equal size, so that none is left nearly empty
	for i := range pages {
		p := page{ids: merged[i*count/pages*idSize : (i+1)*count/pages*idSize]}
		s.disk.InsertBytes(s.prefix.Name(p.last()), p.ids)
		s.top = slices.MaxFunc([]format.NoteID{s.top, p.last()}, format.NoteID.Compare)
	}
	return rest
}
