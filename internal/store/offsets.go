package store

import (
	"encoding/binary"
	"math/bits"

	"noterelay.example/noterelay/internal/protocol/kv"
)

// A wallet's notes are each in another block, and reading a block's table costs more than reading the note.
// So the tables that were read stay in memory, at a byte or two for each record:
//
//	a table:  | a mark for each 16 slots | the records' sizes |
//	a mark:   | those slots 2 | where the first one's record begins 4 | where its sizes are 2 |
//	sizes:    | varint: twice the change in the body's size, plus 1 if this follows | varint: the change in the head's |
const (
	markSlots    = 16 // so a read decodes eight sizes on average
	markSize     = 2 + 4 + 2
	marks        = kv.BlockSlots / markSlots
	offsetsChunk = 256 << 10
	offsetsEntry = 80 // bytes that a table takes outside its chunk
)

// An extent is where a record's parts begin in its block, and where it ends.
type extent [parts + 1]int

// offsets is a cache of such tables. It has few pointers, and forgets the oldest first.
type offsets struct {
	limit  int // bytes
	at     map[blockName]int64
	chunks []tableChunk
	first  int64 // counts the chunks that are gone
}

type blockName struct{ segment, offset uint64 }

type tableChunk struct {
	tables []byte
	blocks []blockName
}

// find returns nil, or bytes that begin with a block's table.
func (o *offsets) find(block kv.Place) []byte {
	at, found := o.at[blockName{block.Segment, block.Offset}]
	if !found {
		return nil
	}
	return o.chunks[at/offsetsChunk-o.first].tables[at%offsetsChunk:]
}

// add returns what find would.
func (o *offsets) add(block kv.Place, t *blockTable) []byte {
	if len(o.chunks) == 0 || len(o.chunks[len(o.chunks)-1].tables)+2*maxTableSize > offsetsChunk {
		o.chunks = append(o.chunks, tableChunk{tables: make([]byte, 0, offsetsChunk)})
	}
	for len(o.chunks) > 1 && len(o.chunks)*offsetsChunk+len(o.at)*offsetsEntry > o.limit {
		for _, name := range o.chunks[0].blocks {
			delete(o.at, name)
		}
		o.chunks[0], o.chunks, o.first = tableChunk{}, o.chunks[1:], o.first+1
	}
	c, name := &o.chunks[len(o.chunks)-1], blockName{block.Segment, block.Offset}
	o.at[name] = (o.first+int64(len(o.chunks)-1))*offsetsChunk + int64(len(c.tables))
	c.tables, c.blocks = packTable(c.tables, t), append(c.blocks, name)
	return o.find(block)
}

func packTable(buf []byte, t *blockTable) []byte {
	start, rank := len(buf), 0
	buf = append(buf, make([]byte, markSize*marks)...)
	for i := range marks {
		mark, slots := buf[start+markSize*i:], uint16(t.slots[i*markSlots/64]>>(i*markSlots%64))
		binary.LittleEndian.PutUint16(mark, slots)
		binary.LittleEndian.PutUint32(mark[2:], uint32(t.start(rank)))
		binary.LittleEndian.PutUint16(mark[6:], uint16(len(buf)-start))
		var lastHead, lastBody int64
		for range bits.OnesCount16(slots) {
			head, body := int64(t.start(rank+1)-t.start(rank)), int64(t.start(rank+2)-t.start(rank+1))
			if head == lastHead {
				buf = binary.AppendVarint(buf, 2*(body-lastBody))
			} else {
				buf = binary.AppendVarint(binary.AppendVarint(buf, 2*(body-lastBody)+1), head-lastHead)
			}
			lastHead, lastBody, rank = head, body, rank+parts
		}
	}
	return buf
}

// extentOf takes what packTable made.
func extentOf(table []byte, slot int) (e extent, found bool) {
	mark := table[slot/markSlots*markSize:]
	through := binary.LittleEndian.Uint16(mark) << (markSlots - 1 - slot%markSlots)
	sizes := table[binary.LittleEndian.Uint16(mark[6:]):]
	next := func() int {
		change, n := binary.Varint(sizes)
		sizes = sizes[n:]
		return int(change)
	}
	start, head, body := int(binary.LittleEndian.Uint32(mark[2:])), 0, 0
	for range bits.OnesCount16(through) {
		start += head + body
		change := next()
		body += change >> 1
		if change&1 != 0 {
			head += next()
		}
	}
	return extent{start, start + head, start + head + body}, through>>(markSlots-1) != 0
}
