package wire

import (
	"errors"
	"math"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
)

// KeyInUse is an id that no note has. In a Lookup it stands for the desk's key of the call's custody, which for a call
// with no key is the desk's first. That counts as consumed once it has been replaced.
var KeyInUse format.NoteID

// SignerInUse returns another such id, which counts as consumed unless this signer acts for the desk.
// It is 16 zero bytes and the end of the signer's address, so the zero Address gives KeyInUse.
func SignerInUse(signer format.Address) (id format.NoteID) {
	copy(id[len(id)/2:], signer[len(id)/2:])
	return id
}

// AsksForSigner reports whether the id is a SignerInUse other than KeyInUse.
func (m *Lookup) AsksForSigner() bool {
	return m.Note != KeyInUse && m.Note == SignerInUse(format.Address(m.Note))
}

// InquiryConn stands for a connection in such lookups that a node makes of its siblings. No client has it.
const InquiryConn = math.MaxUint64

// SignerReplaced begins the detail of the Problem that denies an amendment for one of its approvals.
const SignerReplaced = "a desk has signed the change with a key that has been replaced"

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
