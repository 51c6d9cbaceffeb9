package wire

import (
	"errors"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
)

// Close ends the chain of a desk that has left the account, by making the claim format.Closing.
// Any member may ask. It is answered by Claimed, and repeating it is safe.
type Close struct {
	Account format.Account
	Desk    format.Address
}

// Code implements codec.Value.
func (m *Close) Code(c *codec.Coder) {
	m.Account.Code(c)
	m.Desk.Code(c)
}

// Check checks that a committed amendment has removed the desk.
func (m *Close) Check(net *format.Network) error {
	if !m.Account.HasLeft(m.Desk) {
		return errors.New("only the chain of a desk that has left can be closed")
	}
	return m.Account.Verify(net)
}

// AskRoster asks the node of the same operator that holds an account for its latest version.
type AskRoster struct {
	ID    format.Hash
	Nonce uint64
}

// Code implements codec.Value.
func (m *AskRoster) Code(c *codec.Coder) {
	m.ID.Code(c)
	codec.Uint(c, &m.Nonce)
}

// Roster answers AskRoster.
type Roster struct {
	Nonce   uint64
	Problem *Problem        // why the sender cannot tell
	Account *format.Account // nil if it was never amended
}

// Code implements codec.Value.
func (m *Roster) Code(c *codec.Coder) {
	codec.Uint(c, &m.Nonce)
	codec.Option(c, &m.Problem)
	codec.Option(c, &m.Account)
}
