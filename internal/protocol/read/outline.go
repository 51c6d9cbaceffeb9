package read

import (
	"encoding/binary"
	"slices"
	"sort"

	"noterelay.example/noterelay/internal/format"
)

const (
	spanNotes = 1024
	spanBytes = 256 << 10
	// outlinedNotes bounds the outlines of all mailboxes but the last, at four bytes a note. A quota bounds that one.
	outlinedNotes = 4 << 20
)

// A span is a range of a mailbox's arrivals, with the last bytes of the ids there. No note can join it later.
type span struct {
	from, to uint64
	ends     []uint32 // sorted, once it is in an outline
}

func endOf(id format.NoteID) uint32 { return binary.BigEndian.Uint32(id[len(id)-4:]) }

func (s *span) add(notes []format.Note) {
	for i := range notes {
		s.ends = append(s.ends, endOf(notes[i].ID))
	}
}

// An outline is the spans of a mailbox that searches have read, in order.
type outline []span

func (o outline) firstPast(arrival uint64) int {
	return sort.Search(len(o), func(i int) bool { return o[i].to > arrival })
}

// suspect returns the first range of some arrivals that may have a note. If none may, it begins at or past their end.
func (o outline) suspect(next, end uint64, id format.NoteID) (from, to uint64) {
	for _, s := range o[o.firstPast(next):] {
		if s.from > next {
			return next, min(s.from, end)
		}
		if _, may := slices.BinarySearch(s.ends, endOf(id)); may {
			return next, min(s.to, end)
		}
		next = s.to
	}
	return next, end
}

// outlines is a cache: without one, a search only takes longer.
type outlines struct {
	byMailbox map[numbering]outline
	notes     int // that were added since it was last emptied
}

type numbering struct {
	mailbox format.Address
	session uint64
}

func (all *outlines) of(mailbox format.Address, session uint64) outline {
	return all.byMailbox[numbering{mailbox, session}]
}

// keep adds a span, unless another search has been there. Past the limit it forgets the other mailboxes.
func (all *outlines) keep(mailbox format.Address, session, front uint64, s span, limit int) {
	o := all.of(mailbox, session)
	o = slices.Delete(o, 0, o.firstPast(front))
	if i := o.firstPast(s.from); i == len(o) || o[i].from >= s.to {
		s.ends = slices.Clone(s.ends)
		slices.Sort(s.ends)
		o, all.notes = slices.Insert(o, i, s), all.notes+len(s.ends)
	}
	if all.byMailbox == nil || all.notes > limit {
		*all = outlines{byMailbox: map[numbering]outline{}}
	}
	all.byMailbox[numbering{mailbox, session}] = o
}
