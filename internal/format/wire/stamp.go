package wire

import (
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
)

// AskStamp asks for the latest transition of the request's Key that has a note waiting in a mailbox. A number past
// the chain's head shows that a recovery has lost transitions. The answers from a zero cursor up to the first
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
	Number uint64 // 0 if that part has none of the chain's notes
	Cursor Cursor
	More   bool
}

// Code implements codec.Value.
func (m *Stamped) Code(c *codec.Coder) {
	codec.Uint(c, &m.Number)
	m.Cursor.Code(c)
	c.Bool(&m.More)
}
