package mailbox

import (
	"encoding/binary"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/protocol/host"
	"noterelay.example/noterelay/internal/protocol/kv"
)

// A run's arrival says where its notes are: it is the number of a block, and a slot in that.
// So no index changes when a block moves from memory to a segment, or on to another.

// cachedBlocks is how many records of blocks stay in memory.
const cachedBlocks = 1 << 15

func blockOf(arrival uint64) (number uint64, slot int) {
	return arrival / kv.BlockSlots, int(arrival % kv.BlockSlots)
}

// A block holds runs that arrived one after another.
type block struct {
	live  kv.Slots // the runs that are still held; the record goes with the last
	bytes uint64   // their size
	place kv.Place // in no segment while the block is fresh

	number    uint64
	fresh     *fresh
	dirty     bool
	warmUntil time.Duration // it was in memory lately
}

func (k *block) Code(c *codec.Coder) {
	var live [len(k.live) * 8]byte
	for i, word := range k.live {
		binary.LittleEndian.PutUint64(live[8*i:], word)
	}
	c.Fixed(live[:])
	for i := range k.live {
		k.live[i] = binary.LittleEndian.Uint64(live[8*i:])
	}
	codec.Uint(c, &k.bytes)
	codec.Uint(c, &k.place.Segment)
	codec.Uint(c, &k.place.Offset)
	codec.Uint(c, &k.place.Size)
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

// block returns a block, which stays valid until the end of the round.
func (b *Boxes) block(number uint64) *block {
	if b.lastBlock != nil && b.lastBlock.number == number {
		return b.lastBlock
	}
	k := b.blocks[number]
	if k == nil {
		k = loadBlock(b.h.Disk, number)
		b.blocks[number] = k
	}
	b.lastBlock = k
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
	return Stored{b.block(number).read(b.h.Disk, slot), arrival}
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

// free lets go of a run's notes. One that an earlier format filed is in no block.
func (b *Boxes) free(arrival, bytes uint64) {
	number, slot := blockOf(arrival)
	k := b.block(number)
	if !k.live.Has(slot) {
		return
	}
	k.live.Remove(slot)
	k.bytes -= bytes
	b.touch(k)
	if k.fresh == nil {
		b.segment(k.place.Segment).live -= bytes
	}
}

func (b *Boxes) saveBlocks() {
	for _, k := range b.dirty {
		k.dirty = false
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
	b.forgetBlocks()
}

func (b *Boxes) deleteBlock(k *block) {
	if k.fresh != nil {
		b.endFresh(k)
	} else {
		b.h.Disk.Delete(memberKey(k.place.Segment, k.number))
		b.dropContents(k.number)
	}
	b.h.Disk.Delete(blockKey(k.number))
	delete(b.blocks, k.number)
}

// forgetBlocks keeps the cache to its size. Which blocks go makes no difference but to speed.
func (b *Boxes) forgetBlocks() {
	for number, k := range b.blocks {
		if len(b.blocks) <= b.h.Scale(cachedBlocks)+len(b.fresh) {
			return
		}
		if k.fresh == nil && !k.dirty {
			delete(b.blocks, number)
		}
	}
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
