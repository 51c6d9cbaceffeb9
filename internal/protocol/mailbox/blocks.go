package mailbox

import (
	"encoding/binary"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/protocol/host"
	"noterelay.example/noterelay/internal/protocol/kv"
)

// A run's arrival says where its notes are: it is the number of a block, and a slot in that.
// So no index changes when a block moves from memory to a segment, or on to another.

func blockOf(arrival uint64) (number uint64, slot int) {
	return arrival / kv.BlockSlots, int(arrival % kv.BlockSlots)
}

// A block holds runs that arrived one after another.
type block struct {
	blockRecord
	number uint64
	fresh  *fresh
	dirty  bool
}

type blockRecord struct {
	live  kv.Slots // the runs that are still held; the record goes with the last
	bytes uint64   // their size
	place kv.Place // mostly in no segment while the block is fresh
}

func (k *blockRecord) Code(c *codec.Coder) {
	var live [len(k.live) * 8]byte
	for i, word := range k.live {
		binary.LittleEndian.PutUint64(live[8*i:], word)
	}
	c.Fixed(live[:])
	for i := range k.live {
		k.live[i] = binary.LittleEndian.Uint64(live[8*i:])
	}
	codec.Uint(c, &k.bytes)
	codePlace(c, &k.place)
}

func codePlace(c *codec.Coder, p *kv.Place) {
	codec.Uint(c, &p.Segment)
	codec.Uint(c, &p.Offset)
	codec.Uint(c, &p.Size)
}

func (k *block) empty() bool { return k.live == kv.Slots{} }

func (k *block) arrival(slot int) uint64 { return k.number*kv.BlockSlots + uint64(slot) }

func blockKey(number uint64) host.Key { return host.TableBlock.Key(0).Uint(number) }

// loadBlock returns an empty block if there is no record.
func loadBlock(disk *host.Disk, number uint64) *block {
	k := &block{number: number}
	disk.Load(blockKey(number), k)
	return k
}

// look returns a block for reading, valid until the next call.
func (b *Boxes) look(number uint64) *block {
	if b.lastBlock != nil && b.lastBlock.number == number {
		return b.lastBlock
	}
	b.lastBlock = b.blocks[number]
	if b.lastBlock != nil {
		return b.lastBlock
	}
	b.looked, b.lastBlock = block{blockRecord: *b.shelved(number), number: number}, &b.looked
	return b.lastBlock
}

// holds reports whether the run that had an arrival is still in its block.
func (b *Boxes) holds(arrival uint64) bool {
	number, slot := blockOf(arrival)
	return b.look(number).live.Has(slot)
}

// change returns a block whose record is saved at the end of the round.
func (b *Boxes) change(number uint64) *block {
	k := b.look(number)
	if k == &b.looked {
		k = new(*k)
		b.blocks[number], b.lastBlock = k, k
	}
	b.touch(k)
	return k
}

// touch has a block's record saved at the end of the round.
func (b *Boxes) touch(k *block) {
	if !k.dirty {
		k.dirty = true
		b.dirty = append(b.dirty, k)
	}
}

// read returns the run that has an arrival.
func (b *Boxes) read(arrival uint64) Stored {
	number, slot := blockOf(arrival)
	return Stored{b.look(number).read(b.h.Disk, slot), arrival}
}

func (k *block) read(disk *host.Disk, slot int) format.Run {
	return k.readParts(disk, slot, kv.Body).Run
}

func (k *block) readParts(disk *host.Disk, slot int, last kv.Part) head {
	if !k.live.Has(slot) {
		host.Damaged("an index points to a run that is gone")
	}
	if k.fresh != nil {
		return headOf(&k.fresh.runs[slot])
	}
	return decodeRecord(disk.Segments().Read(k.place, slot, last), last)
}

// free lets go of a run's notes, and reports whether they were in a segment. One that an earlier format filed is in no block.
func (b *Boxes) free(arrival, bytes uint64) (filed bool) {
	if !b.holds(arrival) {
		return false
	}
	number, slot := blockOf(arrival)
	k := b.change(number)
	k.live.Remove(slot)
	k.bytes -= bytes
	if k.placed() {
		b.segment(k.place.Segment).live -= bytes
		b.shelve(k)
	}
	return k.fresh == nil
}

// release is free for a run that has no keys.
func (b *Boxes) release(r Ref, mailbox func() group) {
	if b.free(r.Arrival, r.Bytes) {
		b.uncount(r, mailbox)
	}
}

func (b *Boxes) saveBlocks() {
	for _, k := range b.dirty {
		k.dirty = false
		if k.fresh == nil || k.empty() {
			delete(b.blocks, k.number)
		}
		if k.empty() {
			b.deleteBlock(k)
			continue
		}
		if k.fresh != nil {
			b.saveArrivals(k)
		}
		b.h.Disk.Save(blockKey(k.number), k)
	}
	clear(b.dirty)
	b.dirty, b.lastBlock = b.dirty[:0], nil
}

func (b *Boxes) deleteBlock(k *block) {
	if k.fresh != nil {
		b.endFresh(k)
		b.shelve(k)
	}
	if k.placed() {
		b.h.Disk.Delete(memberKey(k.place.Segment, k.number))
	}
	b.h.Disk.Delete(blockKey(k.number))
}

// ReadBlock returns the runs that a disk holds in a block. It is for those who judge a disk.
func ReadBlock(disk *host.Disk, number uint64) (runs []Stored) {
	k := loadBlock(disk, number)
	if k.place.Segment == 0 {
		k.loadFresh(disk)
	}
	for slot := range k.live.All() {
		runs = append(runs, Stored{k.read(disk, slot), k.arrival(slot)})
	}
	return runs
}
