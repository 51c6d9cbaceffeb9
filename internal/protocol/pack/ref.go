package pack

import (
	"encoding/binary"
	"math"
	"slices"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
)

// A Rank is the first 63 bits of a note's id: its time, and a little of its hash. One more than any still fits.
type Rank uint64

// RankOf returns an id's rank.
func RankOf(id format.NoteID) Rank { return Rank(binary.BigEndian.Uint64(id[:]) >> 1) }

// RankAt returns the lowest rank of the notes made at a time, in Unix milliseconds.
func RankAt(milliseconds int64) Rank { return Rank(max(milliseconds, 0)) << 15 }

// FirstID returns the lowest id of a rank.
func (r Rank) FirstID() (id format.NoteID) {
	binary.BigEndian.PutUint64(id[:], uint64(r)<<1)
	return id
}

// A span is the ranks in [Low, End). The zero span is empty.
type span struct{ Low, End Rank }

func (s span) with(other span) span {
	if s.End == 0 {
		return other
	} else if other.End == 0 {
		return s
	}
	return span{min(s.Low, other.Low), max(s.End, other.End)}
}

// A Place is where a piece is. Inside a pack, a zero Pack stands for that pack, whose hash is not yet known.
type Place struct {
	Pack         ID
	Offset, Size uint64
	Checksum     uint32
}

type kind uint8

const (
	blockKind kind = iota
	indexKind
	extentKind  // a node of blocks and index pages, all in its own pack
	upperKind   // a node of extents, or of other such nodes
	skippedKind // stands for transitions that the replica has never had
)

// A Ref points to a piece, and says what is under it.
type Ref struct {
	Place
	First, Last uint64 // transitions
	Lost        bool   // they are owed, since some of it cannot be read. Until they are replaced, the rest is still worth trying.

	ids   span // to search for here; empty for a block that has an index
	kind  kind
	level uint8
}

// Code implements codec.Value.
func (r *Ref) Code(c *codec.Coder) {
	elsewhere := r.Pack != ID{}
	c.Bool(&elsewhere)
	if elsewhere {
		c.Fixed(r.Pack[:])
	}
	codec.Uint(c, &r.Offset)
	codec.Uint(c, &r.Size)
	codec.Uint(c, &r.Checksum)
	codec.Uint(c, &r.First)
	codec.Uint(c, &r.Last)
	c.Bool(&r.Lost)
	codec.Uint(c, &r.ids.Low)
	codec.Uint(c, &r.ids.End)
	codec.Uint(c, &r.kind)
	codec.Uint(c, &r.level)
}

// fanIn is how many Refs of one level make a node of the next. A chain with an extent for each hour has six levels after ten years.
const fanIn = 8

// A Forest is all that the archive has of a chain: Refs that cover its transitions from 1 on, in order and with no gap.
type Forest []Ref

// Code implements codec.Value.
func (f *Forest) Code(c *codec.Coder) { codec.List(c, (*[]Ref)(f), math.MaxInt32) }

// Last is the number of the last transition, or 0.
func (f Forest) Last() uint64 {
	if len(f) == 0 {
		return 0
	}
	return f[len(f)-1].Last
}

// Reach returns a rank that is above every id that the forest's transitions consumed.
func (f Forest) Reach() (end Rank) {
	for _, r := range f {
		end = max(end, r.ids.End)
	}
	return end
}

// Through returns the forest with all that it lacks up to a number as lost. Those may have consumed any id.
func (f Forest) Through(last uint64) Forest {
	if f.Last() >= last {
		return f
	}
	return append(f, Ref{First: f.Last() + 1, Last: last, Lost: true, ids: span{0, math.MaxUint64}, kind: skippedKind})
}

// Owed returns the first Ref that is lost and ends after a number, or nil.
func (f Forest) Owed(after uint64) *Ref {
	if i := slices.IndexFunc(f, func(r Ref) bool { return r.Lost && r.Last > after }); i >= 0 {
		return &f[i]
	}
	return nil
}

// with returns the forest with an extent that goes on from its end, or replaces part of a lost Ref. Otherwise it returns nil.
func (f Forest) with(extent Ref) Forest {
	f = slices.Clone(f)
	if extent.First == f.Last()+1 {
		return append(f, extent)
	}
	i := slices.IndexFunc(f, func(r Ref) bool { return r.Lost && r.First <= extent.First && extent.First <= r.Last })
	if i < 0 {
		return nil
	}
	if before := f[i]; before.First < extent.First {
		before.Last = extent.First - 1
		f, i = slices.Insert(f, i, before), i+1
	}
	if extent.Last >= f[i].Last { // a peer's certificates are at other numbers
		extent.Last = f[i].Last
		f[i] = extent
		return f
	}
	f[i].First = extent.Last + 1
	return slices.Insert(f, i, extent)
}

// run returns the start of fanIn Refs of one level in a row, none of them lost, or -1.
// It first raises each Ref that a repair has left in front of a higher one, or those would never be merged.
func (f Forest) run() int {
	if f.Owed(0) == nil {
		for i := len(f) - 2; i >= 0; i-- {
			f[i].level = max(f[i].level, f[i+1].level)
		}
	}
	for start, i := 0, 0; i < len(f); i++ {
		if f[i].Lost {
			start = i + 1
		} else if f[i].level != f[start].level {
			start = i
		}
		if i+1-start == fanIn {
			return start
		}
	}
	return -1
}

// resolve names the pack of the Refs that point into their own.
func resolve(refs []Ref, own ID) {
	for i := range refs {
		if refs[i].Pack == (ID{}) {
			refs[i].Pack = own
		}
	}
}
