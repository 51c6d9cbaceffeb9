package mailbox

import (
	"encoding/binary"

	"noterelay.example/noterelay/internal/format"
)

// A group is one mailbox or one lane. A shard's groups sort together, its mailboxes first.
type group struct {
	kind uint64 // the shard, and below it 0 for a mailbox, or 1 + a lane's operator
	name uint64 // a keyed hash of the address, or the lane's epoch
}

const kindBits = 9

func mailboxesOf(shard format.Shard) group { return group{kind: uint64(shard) << kindBits} }

func laneGroup(shard format.Shard, l format.Lane) group {
	return group{mailboxesOf(shard).kind + 1 + uint64(l.Operator), uint64(l.Epoch)}
}

func (g group) shard() format.Shard { return format.Shard(g.kind >> kindBits) }

func (g group) isMailbox() bool { return g.kind%(1<<kindBits) == 0 }

func (g group) before(other group) bool {
	return g.kind < other.kind || g.kind == other.kind && g.name < other.name
}

// A rowKey is a run's place in a group.
type rowKey struct {
	group
	order uint64 // the arrival in a mailbox, and the seq in a lane
}

func (k *rowKey) less(other *rowKey) bool {
	if k.group == other.group {
		return k.order < other.order
	}
	return k.before(other.group)
}

// A row leads from a place to a run. Each run has two, and only its mailbox's has the last four fields.
type row struct {
	rowKey
	arrival      uint64
	digest       uint64
	mark         format.NoteMark // see markOf
	notes, bytes uint32
}

// A page is rows in order. All numbers but the two hashes are uvarints:
//
//	the first of a group: | 0 | kind | name 8 | order |    a later one: | the rise in order |
//	then, in a mailbox:   | notes | bytes | digest 8 |     in a lane:   | the rise in arrival |
//	or, with a mark:      | 0 | bytes | digest 8 | mark 8 |
func appendRow(page []byte, last, r *row) []byte {
	arrival := r.arrival
	if len(page) > 0 && r.group == last.group {
		page, arrival = binary.AppendUvarint(page, r.order-last.order), arrival-last.arrival
	} else {
		page = binary.AppendUvarint(append(page, 0), r.kind)
		page = binary.AppendUvarint(binary.LittleEndian.AppendUint64(page, r.name), r.order)
	}
	if !r.isMailbox() {
		return binary.AppendUvarint(page, arrival)
	}
	notes := uint64(r.notes)
	if r.mark != 0 {
		notes = 0
	}
	page = binary.AppendUvarint(binary.AppendUvarint(page, notes), uint64(r.bytes))
	page = binary.LittleEndian.AppendUint64(page, r.digest)
	if r.mark != 0 {
		page = binary.LittleEndian.AppendUint64(page, uint64(r.mark))
	}
	return page
}

// markOf returns the mark of a run that is one output, as most of a wallet's are, and otherwise 0.
func markOf(r *format.Run) format.NoteMark {
	if len(r.Notes) > 1 || r.Notes[0].Stamp == nil {
		return 0
	}
	return r.Notes[0].ID.Mark()
}

// decodePage appends a page's rows. The page has passed its checksum.
func decodePage(rows []row, page []byte) []row {
	var kind, name, order, arrival, notes, bytes, rise uint64
	for at := 0; at < len(page); {
		rise, at = uvarint(page, at)
		if rise == 0 {
			kind, at = uvarint(page, at)
			name, order, arrival = binary.LittleEndian.Uint64(page[at:]), 0, 0
			rise, at = uvarint(page, at+8)
		}
		order += rise
		rows = append(rows, row{})
		r := &rows[len(rows)-1]
		r.kind, r.name, r.order = kind, name, order
		if kind%(1<<kindBits) == 0 {
			notes, at = uvarint(page, at)
			bytes, at = uvarint(page, at)
			r.arrival, r.notes, r.bytes, r.digest = order, uint32(notes), uint32(bytes), binary.LittleEndian.Uint64(page[at:])
			at += 8
			if notes == 0 {
				r.notes, r.mark = 1, format.NoteMark(binary.LittleEndian.Uint64(page[at:]))
				at += 8
			}
		} else {
			rise, at = uvarint(page, at)
			arrival += rise
			r.arrival = arrival
		}
	}
	return rows
}

// uvarint is small enough to be inlined, which halves the time of a merge's reading.
func uvarint(page []byte, at int) (v uint64, next int) {
	for shift := uint(0); ; shift += 7 {
		b := page[at]
		v |= uint64(b&0x7f) << (shift % 64)
		at++
		if b < 0x80 {
			return v, at
		}
	}
}
