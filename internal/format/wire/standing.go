package wire

import (
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
)

// A Standing is what anyone may know of a mailbox's chain.
type Standing struct {
	Account format.Hash     // that it is bound to; zero for a wallet's
	Closed  bool            // its desk has left the account
	Leaving *format.Leaving // as its last transition states
}

// Code implements codec.Value.
func (m *Standing) Code(c *codec.Coder) {
	m.Account.Code(c)
	c.Bool(&m.Closed)
	codec.Option(c, &m.Leaving)
}

// AskStanding asks for a mailbox's Standing. It needs no key.
type AskStanding struct {
	Mailbox format.Address
	Fresh   bool // as a majority has it. Otherwise the answer for an open chain comes at once, and may be stale.
}

// Code implements codec.Value.
func (m *AskStanding) Code(c *codec.Coder) {
	m.Mailbox.Code(c)
	c.Bool(&m.Fresh)
}
