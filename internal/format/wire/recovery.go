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

// A Lineage places one copy of a shard among the recoveries. Each field is the Last of a mark.
type Lineage struct {
	Voted    uint64 // the copy holds all that was confirmed by then, and that no recovery gave up
	Admitted uint64 // it holds nothing that a recovery had given up by then
}

// Code implements codec.Value.
func (l *Lineage) Code(c *codec.Coder) {
	codec.Uint(c, &l.Voted)
	codec.Uint(c, &l.Admitted)
}
