package kv

import (
	"iter"
	"math/bits"
)

// Segments are numbered files of blocks, for bulk that waits. A block is a set of records, and is never changed.
//
// But for WriteInRound, they take no part in a Map's rounds. So the owner points to a block only once it is
// durable, and removes a segment only once the round that let go of it is.
type Segments interface {
	// FullAt is the size at which the owner should go on to another segment.
	FullAt() uint64
	// Keep comes first. It names the segments that the Map points to, with their lengths, and deletes all others.
	Keep(lengths map[uint64]uint64)
	// Write adds a block to a segment that was begun since Keep and has not ended, or begins one with a higher number than any.
	// Any goroutine may call record until the block is written, and that keeps about this much memory alive.
	Write(segment uint64, slots Slots, memory uint64, record Recorder) Writing
	// WriteInRound adds a block that becomes durable no later than the open round, and may be read from then on.
	// Its segment takes blocks in no other way, and needs no End. A round writes to one segment, and no later one returns to an earlier.
	WriteInRound(segment uint64, slots Slots, record Recorder) Place
	// Bound reports whether bytes are what the disk has no time for just now, so that it pays to write fewer with more syncs.
	Bound() bool
	// Copy is Write for some of the records of another block.
	Copy(segment uint64, slots Slots, from Place) Writing
	// Read returns a record's parts up to the last, which the caller may keep. It panics as a Map does.
	Read(block Place, slot int, last Part) Record
	// Peek is Read for a whole record, if that need not wait for the disk. If it would, Peek begins to read what it lacks.
	Peek(block Place, slot int) (record Record, inMemory bool)
	// Fetch reports whether a block is in memory, so that a Read will not wait for the disk. If not, it begins to read it.
	Fetch(block Place) bool
	// End says that a segment takes no more blocks.
	End(segment uint64)
	// Remove deletes a segment, after the copies that were asked for.
	Remove(segment uint64)
}

// A Part is one of the two in a record. The head can be read without the body.
type Part int

// The parts, in their order.
const (
	Head Part = iota
	Body
)

// A Record is its parts.
type Record [Body + 1][]byte

// A Recorder appends a part of a slot's record to a buffer.
type Recorder func(buf []byte, slot int, part Part) []byte

// A Writing reports where its block is, once that is durable. Blocks become durable in order.
type Writing func() (at Place, done bool)

// A Place is where a block is. Segments count from 1.
type Place struct{ Segment, Offset, Size uint64 }

// BlockSlots is the most records in a block.
const BlockSlots = 512

// Slots is a set of a block's slots.
type Slots [BlockSlots / 64]uint64

// Has reports whether a slot is in the set.
func (s *Slots) Has(slot int) bool { return s[slot/64]>>(slot%64)&1 != 0 }

// Add puts a slot in the set.
func (s *Slots) Add(slot int) { s[slot/64] |= 1 << (slot % 64) }

// Remove takes a slot out of the set.
func (s *Slots) Remove(slot int) { s[slot/64] &^= 1 << (slot % 64) }

// Below counts the set's slots that are less than this one.
func (s *Slots) Below(slot int) (count int) {
	for _, word := range s[:slot/64] {
		count += bits.OnesCount64(word)
	}
	if slot%64 != 0 {
		count += bits.OnesCount64(s[slot/64] << (64 - slot%64))
	}
	return count
}

// Len counts the set's slots.
func (s *Slots) Len() int { return s.Below(BlockSlots) }

// All visits the set's slots in order.
func (s *Slots) All() iter.Seq[int] {
	return func(visit func(int) bool) {
		for i, word := range s {
			for ; word != 0; word &= word - 1 {
				if !visit(64*i + bits.TrailingZeros64(word)) {
					return
				}
			}
		}
	}
}
