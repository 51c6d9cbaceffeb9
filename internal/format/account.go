package format

import (
	"errors"
	"fmt"
	"slices"

	"noterelay.example/noterelay/internal/format/codec"
)

// An Account lists the partitions that are folded into one root, and who else may read it.
type Account struct {
	Name       string
	Partitions []Address // in the order of their leaves, with those that have left
	Auditors   []Address
	Banks      []Address // every desk credits their deposits, and a payment to one is a payout
	Tellers    Tellers
	// Threshold is how many desks must sign the first amendment, and is part of the id. 0 means all of them.
	Threshold uint16

	amended *amended // nil in the account as it was founded; see roster.go
}

const maxAccountName = 256

// ID is the hash that chains bind themselves to. Amendments do not change it.
func (a *Account) ID(net *Network) Hash { return net.Digest("account", a.Founded().Code) }

// Size is about what a replica keeps for the account, with its cut and root. It is 0 for nil.
func (a *Account) Size() int {
	if a == nil {
		return 0
	}
	bytes := 1024 + 256*len(a.Partitions) + 32*len(a.Auditors) + 32*len(a.Banks) + 32*len(a.Tellers.Addresses)
	if m := a.amended; m != nil { // a narrow account can carry a long roster, and a long proof of it
		bytes += 32*len(m.roster.Left) + 32*len(m.roster.FormerBanks) + 68*len(m.roster.NewKeys)
		for i := range m.proof.Headers {
			bytes += 256 + 8*len(m.proof.Headers[i].Marks)
		}
	}
	return bytes
}

// Index returns a partition's place in the account, or -1.
func (a *Account) Index(partition Address) int {
	if a == nil {
		return -1
	}
	for i := range a.Partitions {
		if p := &a.Partitions[i]; p[0] == partition[0] && *p == partition { // one byte rules out nearly all, without a call
			return i
		}
	}
	return -1
}

// Admits reports whether reader may see the account's roots and headers.
func (a *Account) Admits(reader Address) bool {
	return (a.Index(reader) >= 0 || slices.Contains(a.Auditors, reader)) && !a.HasLeft(reader)
}

// Check checks the account's limits, and that no partition or bank is listed twice.
func (a *Account) Check() error {
	if len(a.Partitions) < 1 || len(a.Partitions) > MaxPartitions || len(a.Auditors) > MaxAuditors || len(a.Name) > maxAccountName {
		return fmt.Errorf("an account has 1 to %d partitions, at most %d auditors and a name of at most %d bytes",
			MaxPartitions, MaxAuditors, maxAccountName)
	}
	if err := a.checkTellers(); err != nil {
		return err
	}
	if desks := a.deskCount(); int(a.Threshold) > desks {
		return fmt.Errorf("the account has %d desks, so its threshold cannot be %d", desks, a.Threshold)
	}
	if repeats(a.Partitions) {
		return errors.New("an account lists a partition twice")
	}
	return a.checkBanks()
}

func repeats(list []Address) bool {
	return len(slices.Compact(slices.SortedFunc(slices.Values(list), Address.Compare))) != len(list)
}

// NextMarks returns the only valid marks for a transition that follows one with
// the previous marks, and consumes outputs with these stamps. A lone partition
// has a nil account, and no marks.
func (a *Account) NextMarks(id Hash, previous []uint64, stamps []*Stamp) []uint64 {
	return a.AppendMarks(nil, id, previous, stamps)
}

// AppendMarks appends NextMarks to buf.
func (a *Account) AppendMarks(buf []uint64, id Hash, previous []uint64, stamps []*Stamp) []uint64 {
	if a == nil {
		return buf
	}
	buf = append(buf, make([]uint64, len(a.Partitions))...)
	marks := buf[len(buf)-len(a.Partitions):]
	copy(marks, previous)
	for _, s := range stamps {
		if s == nil || s.Account != id {
			continue
		}
		if i := a.Index(s.Partition); i >= 0 {
			marks[i] = max(marks[i], s.Number)
		}
	}
	return buf
}

// MarkOf returns the last transition of the partition at an index from which the header's chain has consumed a note, or 0.
func (h *Header) MarkOf(index int) uint64 {
	if index < 0 || index >= len(h.Marks) {
		return 0
	}
	return h.Marks[index]
}

// A Leaf is one partition's place in a root. Number 0 has zero hashes.
type Leaf struct {
	Partition Address
	Number    uint64
	Hash      Hash
	SubRoot   Hash
}

// Code implements codec.Value.
func (l *Leaf) Code(c *codec.Coder) {
	l.Partition.Code(c)
	codec.Uint(c, &l.Number)
	l.Hash.Code(c)
	l.SubRoot.Code(c)
}

// Digest is what the root's Tree holds for l.
func (l *Leaf) Digest(net *Network) Hash { return net.Digest("leaf", l.Code) }

// Leaf returns the leaf that folds the chain up to h.
func (h *Header) Leaf(net *Network) Leaf { return Leaf{h.Partition, h.Number, h.Hash(net), h.SubRoot} }

// Within reports whether everything that h depends on is among the leaves. A
// cut is consistent if this holds for the header of each of its leaves.
func (h *Header) Within(leaves []Leaf) bool {
	for i, mark := range h.Marks {
		if mark > 0 && (i >= len(leaves) || mark > leaves[i].Number) {
			return false
		}
	}
	return true
}

// A Root is a consistent cut of an account's partitions, published by a majority.
type Root struct {
	Account Hash
	Leaves  []Leaf // in the account's order; see Account.Trim
	Proof   Proof
}

// Code implements codec.Value.
func (r *Root) Code(c *codec.Coder) {
	r.Account.Code(c)
	codec.List(c, &r.Leaves, MaxPartitions)
	r.Proof.Code(c)
}

// Trim returns the leaves that a root holds, given one for each partition. It leaves out the empty
// ones at the end that are not founders', so that an amendment alone does not change the root.
func (a *Account) Trim(leaves []Leaf) []Leaf {
	for len(leaves) > len(a.Founded().Partitions) && leaves[len(leaves)-1].Number == 0 {
		leaves = leaves[:len(leaves)-1]
	}
	return leaves
}

// Number returns the number of leaf i, which is 0 past the last.
func (r *Root) Number(i int) uint64 {
	if i >= len(r.Leaves) {
		return 0
	}
	return r.Leaves[i].Number
}

// Height is the sum of the leaves' numbers.
func (r *Root) Height() (height uint64) {
	for i := range r.Leaves {
		height += r.Leaves[i].Number
	}
	return height
}

// Tree returns the Merkle tree of the leaves. Its root is the account's root hash.
func (r *Root) Tree(net *Network) Tree {
	digests := make([]Hash, len(r.Leaves))
	for i := range r.Leaves {
		digests[i] = r.Leaves[i].Digest(net)
	}
	return NewTree(digests)
}

// RootStatement is what the signers of a root attest.
func RootStatement(net *Network, account Hash, height uint64, root Hash) Hash {
	return net.Digest("root", func(c *codec.Coder) {
		account.Code(c)
		codec.Uint(c, &height)
		root.Code(c)
	})
}

// Statement is the RootStatement of r.
func (r *Root) Statement(net *Network) Hash {
	return RootStatement(net, r.Account, r.Height(), r.Tree(net).Root())
}

// VerifyRoot checks that a majority attested a RootStatement.
func (p Proof) VerifyRoot(net *Network, statement Hash) error { return p.verifyVotes(net, statement) }

// Verify checks that r is a published root of the account, in any of its versions.
func (r *Root) Verify(net *Network, a *Account) error {
	shared := min(len(r.Leaves), len(a.Partitions))
	listed := shared >= len(a.Founded().Partitions) && slices.EqualFunc(r.Leaves[:shared], a.Partitions[:shared], func(l Leaf, p Address) bool { return l.Partition == p })
	if r.Account != a.ID(net) || !listed || len(r.Leaves) == 0 {
		return errors.New("the root is of another account")
	}
	return r.Proof.VerifyRoot(net, r.Statement(net))
}
