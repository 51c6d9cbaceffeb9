package wire

import (
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
)

// Search asks whether the operators have a note. It needs no key: only the two parties know the id.
// It costs more than a Lookup, which tells only whether the note was consumed.
type Search struct {
	Address format.Address // of the mailbox; or, with a Number, of the chain that paid the note
	Note    format.NoteID
	Number  uint64 // if not 0, the search is among the outputs that this transition has yet to deliver
}

// AnyOutput is the Note of a Search that asks whether a transition has any output left to deliver.
var AnyOutput format.NoteID

// Code implements codec.Value.
func (m *Search) Code(c *codec.Coder) {
	m.Address.Code(c)
	m.Note.Code(c)
	codec.Uint(c, &m.Number)
}

// Found answers a Search. With neither flag, the note was not there when the call arrived: it was never saved, or has been lost.
type Found struct {
	Consumed bool
	Held     bool // by a majority, and not consumed; or on its way to its mailbox
}

// Code implements codec.Value.
func (m *Found) Code(c *codec.Coder) {
	c.Bool(&m.Consumed)
	c.Bool(&m.Held)
}
