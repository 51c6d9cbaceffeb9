package format

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"noterelay.example/noterelay/internal/format/codec"
)

const (
	memoryWords  = 1024
	epochsBits   = 9
	memoryEpochs = 1 << epochsBits
	memoryBytes  = 8 << 20 // of outputs: several round trips' worth on the busiest link
)

// A Memory is what one end of a connection between nodes recalls of the values that have crossed it, so that they
// need not cross again. It works as the Context of a codec.Coder. Both ends code the same values in the same order,
// and so recall the same. The reader gets whole values, and checks them as if they had come whole.
//
// It holds recent words, which are hashes, addresses and halves of signatures, and recent Epochs.
// It also holds the outputs of transitions, each until it comes again on the way to its mailbox.
type Memory struct {
	words  *[memoryWords][32]byte // each has one place, and takes it from the last
	epochs *[memoryEpochs]Epochs  // likewise

	outputs     []Note // a ring, by their numbers; one that was recalled is zero
	first, next uint64
	bytes       int
	numbers     map[NoteMark]uint64 // at the writing end
}

func memoryOf(c *codec.Coder) *Memory {
	m, _ := c.Context.(*Memory)
	return m
}

// codeWord codes 32 bytes. In a Memory they are their place plus one, or else 0 and the bytes.
func codeWord(c *codec.Coder, word *[32]byte) {
	if m := memoryOf(c); m != nil {
		m.codeWord(c, word)
	} else {
		c.Fixed(word[:])
	}
}

func placeOf(word *[32]byte) uint16 { return binary.LittleEndian.Uint16(word[16:]) % memoryWords }

func (m *Memory) codeWord(c *codec.Coder, word *[32]byte) {
	if m.words == nil {
		m.words = new([memoryWords][32]byte)
	}
	var known uint16
	if place := placeOf(word); !c.Decoding() && m.words[place] == *word {
		known = place + 1
	}
	codec.Uint(c, &known)
	switch {
	case known == 0:
		c.Fixed(word[:])
		m.words[placeOf(word)] = *word
	case known > memoryWords:
		c.Fail(errors.New("a word is in no place"))
	case c.Decoding():
		*word = m.words[known-1]
	}
}

func (e Epochs) place() uint16 {
	var mixed uint64
	for _, epoch := range e {
		mixed = (mixed + uint64(epoch)) * 0x9e3779b97f4a7c15
	}
	return uint16(mixed >> (64 - epochsBits))
}

// codeEpochs is codeWord for the epochs that nearly every message has. After a catch-up each takes 9 bytes.
func (m *Memory) codeEpochs(c *codec.Coder, e *Epochs) {
	if m.epochs == nil {
		m.epochs = new([memoryEpochs]Epochs)
	}
	var known uint16
	if place := e.place(); !c.Decoding() && slices.Equal(m.epochs[place], *e) {
		known = place + 1
	}
	codec.Uint(c, &known)
	switch {
	case known == 0:
		codec.Uints(c, (*[]Epoch)(e), MaxOperators)
		m.epochs[e.place()] = *e
	case known > memoryEpochs:
		c.Fail(errors.New("epochs are in no place"))
	case c.Decoding():
		*e = m.epochs[known-1]
	}
}

// Kept counts all the outputs that the memory has ever taken in.
func (m *Memory) Kept() uint64 { return m.next }

func (m *Memory) output(number uint64) *Note { return &m.outputs[number&uint64(len(m.outputs)-1)] }

func (m *Memory) grow() {
	old := *m
	m.outputs = make([]Note, max(2*len(old.outputs), 16))
	for number := m.first; number < m.next; number++ {
		*m.output(number) = *old.output(number)
	}
}

// Forget drops the outputs that it took in before Kept had this value. Both ends must, at the same point.
func (m *Memory) Forget(kept uint64) {
	for m.first < m.next && (m.first < kept || m.bytes > memoryBytes || m.output(m.first).Stamp == nil) {
		oldest := m.output(m.first)
		if m.numbers != nil && oldest.Stamp != nil && m.numbers[oldest.ID.Mark()] == m.first {
			delete(m.numbers, oldest.ID.Mark())
		}
		m.bytes -= oldest.Size()
		*oldest = Note{}
		m.first++
	}
}

// codeOutput codes an output in its transition.
func codeOutput(c *codec.Coder, n *Note) {
	n.codeWhole(c)
	m := memoryOf(c)
	if m == nil || n.Stamp == nil {
		return
	}
	if !c.Decoding() {
		if m.numbers == nil {
			m.numbers = map[NoteMark]uint64{}
		}
		m.numbers[n.ID.Mark()] = m.next
	}
	if int(m.next-m.first) == len(m.outputs) {
		m.grow()
	}
	*m.output(m.next) = *n
	m.next, m.bytes = m.next+1, m.bytes+n.Size()
	m.Forget(0)
}

// equals is for two outputs. They mostly share their sealed bytes, which then need not be read.
func (n *Note) equals(other *Note) bool {
	return n.ID == other.ID && n.To == other.To && *n.Stamp == *other.Stamp && bytes.Equal(n.Sealed, other.Sealed)
}

// codeNote codes a note outside a transition: as how many outputs ago it crossed, or else as 0 and the whole of it.
func (m *Memory) codeNote(c *codec.Coder, n *Note) {
	var ago uint64
	if !c.Decoding() && n.Stamp != nil {
		if number, found := m.numbers[n.ID.Mark()]; found && m.output(number).equals(n) {
			ago = m.next - number
			delete(m.numbers, n.ID.Mark())
		}
	}
	codec.Uint(c, &ago)
	if ago == 0 {
		n.codeWhole(c)
		return
	}
	if ago > m.next-m.first || m.output(m.next-ago).Stamp == nil {
		c.Fail(errors.New("a note names an output that is not remembered"))
		return
	}
	kept := m.output(m.next - ago)
	if c.Decoding() {
		*n = *kept
	}
	m.bytes -= len(kept.Sealed)
	*kept = Note{}
}
