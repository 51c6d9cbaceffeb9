package wire

import (
	"errors"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
)

// A Standing is what anyone may know of a mailbox's chain.
type Standing struct {
	Account format.Hash     // that it is bound to; zero for a wallet's
	Closed  bool            // its desk has left the account
	Sending bool            // an output or a bounce of it may still be on its way to AskStanding.Towards
	Leaving *format.Leaving // as its last transition states
}

// Code implements codec.Value.
func (m *Standing) Code(c *codec.Coder) {
	m.Account.Code(c)
	codeTwoFlags(c, &m.Closed, &m.Sending)
	codec.Option(c, &m.Leaving)
}

// AskStanding asks for a mailbox's Standing. It needs no key.
type AskStanding struct {
	Mailbox format.Address
	Fresh   bool // as a majority has it. Otherwise the answer for an open chain comes at once, and may be stale.
	// Towards asks for Standing.Sending, which is told only of a chain that is leaving or closed, or to its own key. That answer is always fresh.
	Towards *format.Address
}

// Code implements codec.Value.
func (m *AskStanding) Code(c *codec.Coder) {
	m.Mailbox.Code(c)
	towards := m.Towards != nil
	codeTwoFlags(c, &m.Fresh, &towards)
	if towards && c.Decoding() {
		m.Towards = new(format.Address)
	}
	if towards {
		m.Towards.Code(c)
	}
}

// codeTwoFlags codes one number, in which the first flag counts 1 and the second 2.
func codeTwoFlags(c *codec.Coder, first, second *bool) {
	var flags uint8
	if *first {
		flags |= 1
	}
	if *second {
		flags |= 2
	}
	codec.Uint(c, &flags)
	if flags > 3 {
		c.Fail(errors.New("a flag is unknown"))
	}
	if c.Decoding() {
		*first, *second = flags&1 != 0, flags&2 != 0
	}
}
