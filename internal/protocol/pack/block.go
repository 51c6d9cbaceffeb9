package pack

import (
	"encoding/binary"
	"errors"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
)

// A Block is some committed transitions in a row, without outputs or sources, and the certificate of the last.
type Block struct {
	Transitions []*format.Transition
	Certificate format.Certificate
}

// First is the number of the first transition.
func (b *Block) First() uint64 { return b.Transitions[0].Number }

// From returns the transitions from a number on, which the block must hold.
func (b *Block) From(number uint64) *Block {
	return &Block{b.Transitions[number-b.First():], b.Certificate}
}

// Size is about the memory that the block takes.
func (b *Block) Size() (bytes int) {
	for _, t := range b.Transitions {
		bytes += t.Size() + 8*len(t.Marks)
	}
	return bytes
}

// Stretch returns the headers, and lends each one's change to visit, unless that is nil.
func (b *Block) Stretch(visit func(change []byte)) *format.Stretch {
	s := &format.Stretch{Certificate: b.Certificate}
	for _, t := range b.Transitions {
		s.Headers = append(s.Headers, t.Header)
		if visit != nil {
			visit(t.Change)
		}
	}
	return s
}

// Code implements codec.Value. It leaves out what decodeBlock works out, which is half of a small transition.
func (b *Block) Code(c *codec.Coder) {
	var start format.Header
	if !c.Decoding() {
		start = b.Transitions[0].Header
		start.PaidHash = b.repeatedPaidHash()
	}
	b.Certificate.Code(c)
	start.Previous.Code(c)
	start.Account.Code(c)
	start.PaidHash.Code(c)
	last := new(format.Transition)
	var ids idCoder
	codec.Each(c, &b.Transitions, format.MaxHeaders, func(c *codec.Coder, p **format.Transition) {
		if c.Decoding() {
			*p = &format.Transition{Header: format.Header{Previous: start.Previous, Account: start.Account}}
		}
		t := *p
		t.SubRoot.Code(c)
		codeMarks(c, &t.Marks, last.Marks)
		rise := t.Checkpoint - last.Checkpoint
		codec.Uint(c, &rise)
		if c.Decoding() {
			t.Checkpoint = last.Checkpoint + rise
		}
		codeUnless(c, &t.PaidHash, start.PaidHash)
		t.Signature.Code(c)
		codeChange(c, &t.Change, last.Change)
		codec.Option(c, &t.Binding)
		codec.Each(c, &t.Consumed, format.MaxConsumed, ids.code)
		last = t
	})
}

// repeatedPaidHash returns that of the transitions that pay nobody, if there are two. No other comes twice.
func (b *Block) repeatedPaidHash() format.Hash {
	seen := map[format.Hash]bool{}
	for _, t := range b.Transitions {
		if seen[t.PaidHash] {
			return t.PaidHash
		}
		seen[t.PaidHash] = true
	}
	return b.Transitions[0].PaidHash
}

func codeUnless(c *codec.Coder, h *format.Hash, usual format.Hash) {
	differs := *h != usual
	c.Bool(&differs)
	if differs {
		h.Code(c)
	} else if c.Decoding() {
		*h = usual
	}
}

// An idCoder codes each id's time as its distance from the last one's, which mostly takes one byte in place of six.
type idCoder struct{ last int64 }

func (ids *idCoder) code(c *codec.Coder, id *format.NoteID) {
	const timeBytes = 6
	step := id.Time().UnixMilli() - ids.last
	zigzag := uint64(step<<1 ^ step>>63)
	codec.Uint(c, &zigzag)
	ids.last += int64(zigzag>>1) ^ -int64(zigzag&1)
	if c.Decoding() {
		binary.BigEndian.PutUint64(id[:], uint64(ids.last)<<(64-8*timeBytes))
	}
	c.Fixed(id[timeBytes:])
}

// codeMarks codes only the marks that differ from the last transition's, as pairs of a place and a rise.
func codeMarks(c *codec.Coder, marks *[]uint64, last []uint64) {
	count := uint16(len(*marks))
	codec.Uint(c, &count)
	before := make([]uint64, count)
	copy(before, last)
	var rises []uint64
	for i, mark := range *marks {
		if mark != before[i] {
			rises = append(rises, uint64(i), mark-before[i])
		}
	}
	codec.Uints(c, &rises, 2*int(count))
	if !c.Decoding() || count == 0 {
		return
	}
	for *marks = before; len(rises) >= 2 && rises[0] < uint64(count); rises = rises[2:] {
		before[rises[0]] += rises[1]
	}
}

// decodeBlock fills in the fields that the encoding leaves out. They lead to the certificate's hash only if all is as it was committed.
func decodeBlock(net *format.Network, data []byte) (*Block, error) {
	b := new(Block)
	if err := codec.Decode(data, b); err != nil {
		return nil, err
	}
	var hash format.Hash
	for i, t := range b.Transitions {
		t.Partition, t.Number = b.Certificate.Partition, b.Certificate.Number-uint64(len(b.Transitions)-1-i)
		t.ChangeHash, t.SpentHash = format.ChangeHash(net, t.Change), format.SpentHash(net, t.Consumed)
		if i > 0 {
			t.Previous = hash
		}
		hash = t.Hash(net)
	}
	if len(b.Transitions) == 0 || hash != b.Certificate.Hash {
		return nil, errors.New("transitions do not lead to their certificate")
	}
	return b, nil
}
