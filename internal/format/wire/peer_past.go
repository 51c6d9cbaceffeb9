package wire

import (
	"errors"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
)

// These two fetch the history that a replica has skipped, or its archive has lost. That carries its own proof, so they go
// from node to node with no epochs, and even a replica that is frozen or outranked can be mended.

// AskPast asks for a chain's committed transitions from a number on.
type AskPast struct {
	Partition format.Address
	From      uint64
	Aside     uint64 // an answer may begin so much later, since it holds those with no certificate, or owes the later ones too
	Shared    bool   // it asks instead where they are in the archive, which a sibling may share
}

// Code implements codec.Value.
func (m *AskPast) Code(c *codec.Coder) {
	m.Partition.Code(c)
	codec.Uint(c, &m.From)
	codec.Uint(c, &m.Aside)
	c.Bool(&m.Shared)
}

// Past answers it, up to the next certificate. It has no entries if the sender cannot give them.
type Past struct {
	AskPast
	Entries     []*format.Transition
	Certificate format.Certificate
	Refs        []byte // for Shared
}

// Code implements codec.Value.
func (m *Past) Code(c *codec.Coder) {
	m.AskPast.Code(c)
	codeTransitions(c, &m.Entries, format.MaxHeaders)
	m.Certificate.Code(c)
	c.Bytes(&m.Refs, MaxFrame)
}

// Check checks the entries against the question and the certificate.
func (m *Past) Check(net *format.Network) error {
	if len(m.Entries) == 0 {
		return nil
	}
	if m.Certificate.Partition != m.Partition || m.Entries[0].Number < m.From || m.Entries[0].Number-m.From > m.Aside {
		return errors.New("entries are not those that were asked for")
	}
	return errors.Join(m.Certificate.Verify(net), checkLinks(net, m.Entries, &m.Certificate.Ballot, (*format.Transition).CheckCommitted))
}
