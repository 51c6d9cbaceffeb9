package wire

import (
	"errors"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
)

// Moved tells the operator's folder for an account that one of its chains has grown.
type Moved struct {
	ID        format.Hash
	Account   *format.Account // now and then, in case the folder has never heard of it
	Partition format.Address
	Number    uint64
}

// Code implements codec.Value.
func (m *Moved) Code(c *codec.Coder) {
	m.ID.Code(c)
	codec.Option(c, &m.Account)
	m.Partition.Code(c)
	codec.Uint(c, &m.Number)
}

// Check checks the account, if there is one.
func (m *Moved) Check(net *format.Network) error {
	if m.Account == nil {
		return nil
	}
	if m.Account.ID(net) != m.ID {
		return errors.New("a descriptor is of another account")
	}
	return m.Account.Verify(net)
}

// AskHeaders asks a node of the same operator for a chain's committed headers.
type AskHeaders struct {
	ID        format.Hash
	Partition format.Address
	From      uint64
}

// Code implements codec.Value.
func (m *AskHeaders) Code(c *codec.Coder) {
	m.ID.Code(c)
	m.Partition.Code(c)
	codec.Uint(c, &m.From)
}

// Headers answers AskHeaders.
type Headers struct {
	AskHeaders
	Head    uint64
	Stretch format.Stretch
}

// Code implements codec.Value.
func (m *Headers) Code(c *codec.Coder) {
	m.AskHeaders.Code(c)
	codec.Uint(c, &m.Head)
	m.Stretch.Code(c)
}

// A Cut holds, for each partition of an account, a stretch that begins with its
// leaf's header. The stretch is empty for a leaf at number 0.
type Cut []format.Stretch

// Code implements codec.Value.
func (k *Cut) Code(c *codec.Coder) { codec.List(c, (*[]format.Stretch)(k), format.MaxPartitions) }

// Number returns the number of leaf i, which is 0 past the last.
func (k Cut) Number(i int) uint64 {
	if i >= len(k) || len(k[i].Headers) == 0 {
		return 0
	}
	return k[i].Headers[0].Number
}

// Root returns the root of the cut, without a proof.
func (k Cut) Root(net *format.Network, a *format.Account) *format.Root {
	r := &format.Root{Account: a.ID(net), Leaves: make([]format.Leaf, len(k))}
	for i := range k {
		r.Leaves[i].Partition = a.Partitions[i]
		if k.Number(i) > 0 {
			r.Leaves[i] = k[i].Headers[0].Leaf(net)
		}
	}
	r.Leaves = a.Trim(r.Leaves)
	return r
}

// check checks that every leaf is committed and bound to the account, and that the cut is consistent.
func (k Cut) check(net *format.Network, a *format.Account) error {
	if len(k) != len(a.Partitions) {
		return errors.New("a cut does not fit its account")
	}
	root := k.Root(net, a)
	for i := range k {
		if len(k[i].Headers) == 0 {
			continue
		}
		if err := k[i].Verify(net, a.Partitions[i]); err != nil {
			return err
		}
		if h := &k[i].Headers[0]; h.Account != root.Account || !h.Within(root.Leaves) {
			return errors.New("a cut is not consistent")
		}
	}
	return nil
}

// AccountState is what one replica holds of an account, or part of it. Any replica may merge it.
type AccountState struct {
	Account   format.Account
	Cut       Cut // accepted
	Published *format.Root
}

// Code implements codec.Value.
func (m *AccountState) Code(c *codec.Coder) {
	m.Account.Code(c)
	m.Cut.Code(c)
	codec.Option(c, &m.Published)
}

func (m *AccountState) subject(net *format.Network) [32]byte { return m.Account.ID(net) }

// Check checks the cut and the root.
func (m *AccountState) Check(net *format.Network) error {
	err := m.Account.Verify(net)
	if err == nil && len(m.Cut) > 0 {
		err = m.Cut.check(net, &m.Account)
	}
	if err == nil && m.Published != nil && len(m.Published.Leaves) > len(m.Account.Partitions) {
		err = errors.New("a root does not fit its account")
	}
	if err == nil && m.Published != nil {
		err = m.Published.Verify(net, &m.Account)
	}
	return err
}

// Propose asks a replica to sign its cut. One that has accepted more answers with its AccountState.
type Propose struct{ AccountState }

// Accepted answers a Propose.
type Accepted struct {
	ID          format.Hash
	Statement   format.Hash
	Attestation format.Attestation
}

// Code implements codec.Value.
func (m *Accepted) Code(c *codec.Coder) {
	m.ID.Code(c)
	m.Statement.Code(c)
	m.Attestation.Code(c)
}

func (m *Accepted) subject(*format.Network) [32]byte { return m.ID }
func (m *Accepted) attested() *format.Attestation    { return &m.Attestation }

// Check checks the attestation.
func (m *Accepted) Check(net *format.Network) error { return m.Attestation.Verify(net, m.Statement) }

// Rank gives the height of the sender's published root plus one, or 0 if it has none.
type Rank struct {
	ID    format.Hash
	Nonce uint64
	Rank  uint64
}

// Code implements codec.Value.
func (m *Rank) Code(c *codec.Coder) {
	m.ID.Code(c)
	codec.Uint(c, &m.Nonce)
	codec.Uint(c, &m.Rank)
}

func (m *Rank) subject(*format.Network) [32]byte { return m.ID }

// AskRank gives the sender's Rank, and asks for the receiver's, with its root if that is higher.
type AskRank struct{ Rank }
