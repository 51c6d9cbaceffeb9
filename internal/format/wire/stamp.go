package wire

import (
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
)

// AskStamp asks for the transitions of the request's Key that have a note waiting in a mailbox. One that
// the chain lacks shows that a recovery has lost it. The answers from a zero cursor up to the first
// without More cover every unconsumed note that a majority held before the first question.
type AskStamp struct {
	Mailbox format.Address
	Cursor  Cursor
}

// Code implements codec.Value.
func (m *AskStamp) Code(c *codec.Coder) {
	m.Mailbox.Code(c)
	m.Cursor.Code(c)
}

// Stamped answers an AskStamp, for one part of the mailbox.
type Stamped struct {
	Paid   []PaidBy
	Cursor Cursor
	More   bool
}

// Code implements codec.Value.
func (m *Stamped) Code(c *codec.Coder) {
	codec.List(c, &m.Paid, maxPaidBy)
	m.Cursor.Code(c)
	c.Bool(&m.More)
}

// maxPaidBy is more notes than a node reads for one answer.
const maxPaidBy = 1 << 12

// A PaidBy names the transition that made a note. The time tells it from a later one that has taken its number.
type PaidBy struct {
	Number uint64
	Time   uint64 // of the note, in Unix milliseconds
}

// Code implements codec.Value.
func (p *PaidBy) Code(c *codec.Coder) {
	codec.Uint(c, &p.Number)
	codec.Uint(c, &p.Time)
}
