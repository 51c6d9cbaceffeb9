package wire

import (
	"cmp"

	"noterelay.example/noterelay/internal/format/codec"
)

// A RecoveryMark says when the network last went on from too many old disks, and so may have lost confirmed writes.
// Its times are the network's, in Unix milliseconds, or 0. Neither ever falls.
type RecoveryMark struct {
	Last uint64 // what readers are told
	// Fence is what writers are told. It leaves out a recovery that an earlier release recorded:
	// chains have been written since, and an upgrade must not stop their payers.
	Fence uint64
}

// Told returns the time that a Standing or a Page gives.
func (m RecoveryMark) Told() uint64 { return cmp.Or(m.Fence, m.Last) }

// Code implements codec.Value.
func (m *RecoveryMark) Code(c *codec.Coder) {
	codec.Uint(c, &m.Last)
	codec.Uint(c, &m.Fence)
}

// Join returns the least mark that is behind neither.
func (m RecoveryMark) Join(other RecoveryMark) RecoveryMark {
	return RecoveryMark{Last: max(m.Last, other.Last), Fence: max(m.Fence, other.Fence)}
}

// A Lineage places one copy of a shard among the recoveries. Voted and Admitted are each the Last of a mark.
type Lineage struct {
	Voted    uint64 // the copy holds all that was confirmed by then, and that no recovery gave up
	Admitted uint64 // it holds nothing that a recovery had given up by then

	Resumed Resumptions
	LeftOut bool // it has missed one of those, and the mark after it
}

// Code implements codec.Value.
func (l *Lineage) Code(c *codec.Coder) {
	codec.Uint(c, &l.Voted)
	codec.Uint(c, &l.Admitted)
	l.Resumed.Code(c)
	c.Bool(&l.LeftOut)
}

// Resumptions are the times at which a shard went on from disks that may be old, as far as one copy has heard.
type Resumptions struct {
	Last   uint64
	Marked uint64 // the last that a mark had followed, when that one came
}

// Code implements codec.Value.
func (r *Resumptions) Code(c *codec.Coder) {
	codec.Uint(c, &r.Last)
	codec.Uint(c, &r.Marked)
}

// By returns the last one that a mark has followed, or 0.
func (r Resumptions) By(mark uint64) uint64 {
	if r.Last <= mark {
		return r.Last
	}
	return r.Marked
}

// Join adds what another copy has heard. The mark is the latest that is known.
func (r Resumptions) Join(told Resumptions, mark uint64) Resumptions {
	return Resumptions{max(r.Last, told.Last), max(r.By(mark), told.By(mark))}
}
