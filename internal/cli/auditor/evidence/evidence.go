// Package evidence holds the proofs that people save and hand to each other,
// and verifies them with nothing but the network file.
package evidence

import (
	"errors"
	"fmt"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
)

// A NoteReceipt is a receipt together with the note that it is for.
type NoteReceipt struct {
	Note    format.NoteID
	Receipt format.Receipt
}

// Code implements codec.Value.
func (r *NoteReceipt) Code(c *codec.Coder) {
	r.Note.Code(c)
	r.Receipt.Code(c)
}

// An Inclusion proves one partition's leaf against a published root, and shows no other leaf.
type Inclusion struct {
	Account format.Hash
	Height  uint64
	Leaf    format.Leaf
	Path    format.Path
	Proof   format.Proof
}

// Include returns the proof of a partition's leaf in root.
func Include(net *format.Network, root *format.Root, partition format.Address) (*Inclusion, error) {
	for i, leaf := range root.Leaves {
		if leaf.Partition == partition {
			return &Inclusion{root.Account, root.Height(), leaf, root.Tree(net).Path(i), root.Proof}, nil
		}
	}
	return nil, fmt.Errorf("the root has no leaf for %s", partition)
}

// Code implements codec.Value.
func (p *Inclusion) Code(c *codec.Coder) {
	p.Account.Code(c)
	codec.Uint(c, &p.Height)
	p.Leaf.Code(c)
	p.Path.Code(c)
	p.Proof.Code(c)
}

func (p *Inclusion) verify(net *format.Network) (*Finding, error) {
	root, err := p.Path.Root(p.Leaf.Digest(net))
	if err != nil {
		return nil, err
	}
	return &Finding{Kind: "sub_root", Account: p.Account, Height: &p.Height, Root: root,
			Partition: p.Leaf.Partition, Number: &p.Leaf.Number, Hash: p.Leaf.Hash, SubRoot: p.Leaf.SubRoot},
		p.Proof.VerifyRoot(net, format.RootStatement(net, p.Account, p.Height, root))
}

// A Balance is an Inclusion whose sub-root is opened.
type Balance struct {
	Inclusion Inclusion
	Salt      format.Hash
	Balances  ledger.Balances
	Debts     *Debts // nil in a file of an earlier release
}

// Code implements codec.Value.
func (b *Balance) Code(c *codec.Coder) {
	b.Inclusion.Code(c)
	b.Salt.Code(c)
	b.Balances.Code(c)
	if c.Decoding() && c.More() {
		b.Debts = new(Debts)
	}
	if b.Debts != nil {
		b.Debts.Code(c)
	}
}

func (b *Balance) verify(net *format.Network) (*Finding, error) {
	finding, err := b.Inclusion.verify(net)
	if err != nil {
		return nil, err
	}
	leaf := &b.Inclusion.Leaf
	opening := ledger.Disclosure{Partition: leaf.Partition, Number: leaf.Number, Salt: b.Salt, Balances: b.Balances}
	if opening.SubRoot(net) != leaf.SubRoot {
		return nil, errors.New("the disclosed balances do not match the root")
	}
	finding.Kind, finding.Balances = "disclosure", &b.Balances
	if b.Debts == nil {
		return finding, nil
	}
	finding.Owed, finding.Unsettled, finding.latest = &b.Debts.Owed, b.Debts.Unsettled, b.Debts.Latest
	return finding, b.Debts.verify(net, &b.Inclusion)
}
