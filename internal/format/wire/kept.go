package wire

import (
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
)

// ReadKept asks for a KeptPage: consumed notes that the chain of the request's
// Key has asked operators to keep. See format.Keep.
type ReadKept struct{ From KeptPlace }

// Code implements codec.Value.
func (m *ReadKept) Code(c *codec.Coder) { m.From.Code(c) }

// A KeptPlace is one source of one transition. It means the same at every operator.
type KeptPlace struct {
	Number uint64
	Source uint32
}

// Code implements codec.Value.
func (p *KeptPlace) Code(c *codec.Coder) {
	codec.Uint(c, &p.Number)
	codec.Uint(c, &p.Source)
}

// A KeptPage holds kept notes in the order that they were consumed. A
// transition's SpentHash tells whether the reader has all of its notes.
type KeptPage struct {
	Parts []KeptPart
	Next  KeptPlace // zero after the last page
}

// A KeptPart is the notes that a transition consumed from one source.
type KeptPart struct {
	Number uint64
	Notes  []format.Note
}

// Code implements codec.Value.
func (m *KeptPage) Code(c *codec.Coder) {
	codec.Each(c, &m.Parts, MaxPageRuns, func(c *codec.Coder, p *KeptPart) {
		codec.Uint(c, &p.Number)
		codec.List(c, &p.Notes, format.MaxRun)
	})
	m.Next.Code(c)
}
