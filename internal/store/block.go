package store

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"slices"

	"noterelay.example/noterelay/internal/protocol/kv"
)

// A segment is blocks, one after another:
//
//	a block:  | table | for each of its slots, the parts of a record |
//	a table:  | CRC-32C 4 | the slots, a bit each 64 | where each part ends in the block, 4 each |
//	a part:   | CRC-32C 4 | bytes |
//
// Each checksum also covers the store's salt and the place, so the right bytes in the wrong place are damage too.
const (
	crcSize      = 4
	tableHead    = crcSize + kv.BlockSlots/8
	parts        = len(kv.Record{})
	maxTableSize = tableHead + 4*parts*kv.BlockSlots
)

var errChecksum = errors.New("a block fails its checksum")

// checksum takes a table or a part, and its offset in the block.
func checksum(s salt, block kv.Place, offset int, piece []byte) uint32 {
	place := binary.LittleEndian.Uint64(s[:]) + block.Segment<<40 + block.Offset + uint64(offset)
	return crc32.Update(uint32(place^place>>32), castagnoli, piece[crcSize:])
}

// appendBlock encodes a block that is to begin at a place.
func appendBlock(buf []byte, s salt, at kv.Place, slots kv.Slots, record kv.Recorder) []byte {
	start, tableSize := len(buf), tableHead+4*parts*slots.Len()
	buf = append(buf, make([]byte, tableSize)...)
	for i, word := range slots {
		binary.LittleEndian.PutUint64(buf[start+crcSize+8*i:], word)
	}
	end := start + tableHead
	for slot := range slots.All() {
		for part := range kv.Part(parts) {
			begin := len(buf)
			buf = record(append(buf, make([]byte, crcSize)...), slot, part)
			binary.LittleEndian.PutUint32(buf[begin:], checksum(s, at, begin-start, buf[begin:]))
			binary.LittleEndian.PutUint32(buf[end:], uint32(len(buf)-start))
			end += 4
		}
	}
	binary.LittleEndian.PutUint32(buf[start:], checksum(s, at, 0, buf[start:start+tableSize]))
	return buf
}

// A blockTable says where a block's records are.
type blockTable struct {
	slots kv.Slots
	ends  []byte
}

// rank counts the parts that come before one.
func (t *blockTable) rank(slot int, part kv.Part) int { return parts*t.slots.Below(slot) + int(part) }

// start returns where the part of this rank begins, and so where the one before it ends.
func (t *blockTable) start(rank int) int {
	if rank == 0 {
		return tableHead + len(t.ends)
	}
	return int(binary.LittleEndian.Uint32(t.ends[4*rank-4:]))
}

func (t *blockTable) blockSize() int { return t.start(len(t.ends) / 4) }

// A blockReader reads and checks one block.
type blockReader struct {
	segment io.ReaderAt
	salt    salt
	place   kv.Place // its size may be too large
}

func (r blockReader) read(buf []byte, offset int) error {
	_, err := r.segment.ReadAt(buf, int64(r.place.Offset)+int64(offset))
	return err
}

func (r blockReader) intact(offset int, piece []byte) bool {
	return binary.LittleEndian.Uint32(piece) == checksum(r.salt, r.place, offset, piece)
}

func (r blockReader) table() (t blockTable, err error) {
	buf := make([]byte, max(min(r.place.Size, uint64(maxTableSize)), tableHead))
	if err := r.read(buf, 0); err != nil {
		return t, err
	}
	for i := range t.slots {
		t.slots[i] = binary.LittleEndian.Uint64(buf[crcSize+8*i:])
	}
	size := tableHead + 4*parts*t.slots.Len()
	if size > len(buf) || !r.intact(0, buf[:size]) {
		return t, errChecksum
	}
	t.ends = buf[tableHead:size]
	return t, nil
}

func (r blockReader) record(e extent, last kv.Part) (record kv.Record, err error) {
	buf := make([]byte, e[last+1]-e[0])
	if err := r.read(buf, e[0]); err != nil {
		return record, err
	}
	for i := range last + 1 {
		part := buf[e[i]-e[0] : e[i+1]-e[0]]
		if !r.intact(e[i], part) {
			return record, errChecksum
		}
		record[i] = part[crcSize:]
	}
	return record, nil
}

// A wholeBlock reads blocks with one call each, into memory that it keeps.
type wholeBlock struct {
	blockTable
	data []byte
}

func (b *wholeBlock) load(r blockReader) (err error) {
	b.blockTable, err = r.table()
	if err != nil {
		return err
	}
	b.data = slices.Grow(b.data[:0], b.blockSize())[:b.blockSize()]
	if err := r.read(b.data, 0); err != nil {
		return err
	}
	for rank := range parts * b.slots.Len() {
		if start := b.start(rank); !r.intact(start, b.data[start:b.start(rank+1)]) {
			return errChecksum
		}
	}
	return nil
}

func (b *wholeBlock) appendPart(buf []byte, slot int, part kv.Part) []byte {
	rank := b.rank(slot, part)
	return append(buf, b.data[b.start(rank)+crcSize:b.start(rank+1)]...)
}
