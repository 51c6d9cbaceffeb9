package history

import (
	"encoding/hex"
	"fmt"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
)

// A Hash is the first 96 bits of a hash.
type Hash [12]byte

// HashOf shortens a hash.
func HashOf[H ~[32]byte](h H) Hash { return Hash(h[:12]) }

// Code implements codec.Value.
func (h *Hash) Code(c *codec.Coder) { c.Fixed(h[:]) }

func (h Hash) String() string { return hex.EncodeToString(h[:]) + "…" }

// A Step names one transition.
type Step struct {
	Partition Party
	Number    uint64
	Hash      Hash
}

// StepOf names the transition with this header.
func StepOf(net *format.Network, h *format.Header) Step {
	return Step{PartyOf(h.Partition), h.Number, HashOf(h.Hash(net))}
}

// Code implements codec.Value.
func (s *Step) Code(c *codec.Coder) {
	s.Partition.Code(c)
	codec.Uint(c, &s.Number)
	s.Hash.Code(c)
}

func (s Step) String() string {
	return fmt.Sprintf("transition %d of %v (hash %v)", s.Number, s.Partition, s.Hash)
}

// A Transition is what a writer signed. Add it before it is first sent, since
// it may commit after its writer has crashed or lost its disk.
type Transition struct {
	Step
	At        Time // before it was first sent
	Consumed  []ID
	Discarded []ID // those of Consumed that were not credited
	Outputs   []Note
	Accepted  Sums // what the writer credited
	Balances  Sums // the writer's, after the transition
}

// Code implements codec.Value.
func (t *Transition) Code(c *codec.Coder) {
	t.Step.Code(c)
	codec.Uint(c, &t.At)
	codec.List(c, &t.Consumed, maxBlock)
	codec.List(c, &t.Discarded, maxBlock)
	codec.List(c, &t.Outputs, maxBlock)
	t.Accepted.Code(c)
	t.Balances.Code(c)
}

// A Verdict is the outcome that a transition's writer learnt. A transition with none is in doubt.
type Verdict struct {
	Step
	At      Time
	Outcome Outcome
}

// Code implements codec.Value.
func (v *Verdict) Code(c *codec.Coder) {
	v.Step.Code(c)
	codec.Uint(c, &v.At)
	codec.Uint(c, &v.Outcome)
}

// A Commit is a header that some client saw under a verified certificate: its
// own, a rival's, or one read from the chain. Repeats are fine.
type Commit struct {
	Step
	Previous Hash
	SubRoot  Hash
	Marks    []uint64
	Empty    bool // it consumes and pays nothing, so the record needs no Transition for it
}

// CommitOf describes a certified header.
func CommitOf(net *format.Network, h *format.Header) Commit {
	none := func(c *codec.Coder) { c.Fixed([]byte{0}) }
	empty := h.SpentHash == net.Digest("spent", none) && h.PaidHash == net.Digest("paid", none)
	return Commit{StepOf(net, h), HashOf(h.Previous), HashOf(h.SubRoot), h.Marks, empty}
}

// Code implements codec.Value.
func (m *Commit) Code(c *codec.Coder) {
	m.Step.Code(c)
	m.Previous.Code(c)
	m.SubRoot.Code(c)
	codec.Each(c, &m.Marks, format.MaxPartitions, codec.Uint)
	c.Bool(&m.Empty)
}

// A ChainStart says that a chain was already Number long when the run began.
// It is needed only if those transitions consumed or paid anything.
type ChainStart struct {
	Partition Party
	Number    uint64
	Balances  Sums
}

// Code implements codec.Value.
func (s *ChainStart) Code(c *codec.Coder) {
	s.Partition.Code(c)
	codec.Uint(c, &s.Number)
	s.Balances.Code(c)
}

// A ChainEnd says that after every other client had stopped, the chain was read
// to its head, Number, and each header was added to Commits.
type ChainEnd struct {
	Partition Party
	Number    uint64
}

// Code implements codec.Value.
func (e *ChainEnd) Code(c *codec.Coder) {
	e.Partition.Code(c)
	codec.Uint(c, &e.Number)
}

// A Leaf is one partition's place in a root.
type Leaf struct {
	Step
	SubRoot Hash
}

// Code implements codec.Value.
func (l *Leaf) Code(c *codec.Coder) {
	l.Step.Code(c)
	l.SubRoot.Code(c)
}

// A RootRead is one successful read of an account's latest root.
type RootRead struct {
	Reader     uint64 // any small number that tells this process's readers apart
	Start, End Time
	Account    Hash
	Leaves     []Leaf
}

// RootReadOf describes a verified root.
func RootReadOf(reader uint64, start, end Time, root *format.Root) RootRead {
	leaves := make([]Leaf, len(root.Leaves))
	for i, l := range root.Leaves {
		leaves[i] = Leaf{Step{PartyOf(l.Partition), l.Number, HashOf(l.Hash)}, HashOf(l.SubRoot)}
	}
	return RootRead{reader, start, end, HashOf(root.Account), leaves}
}

// Code implements codec.Value.
func (r *RootRead) Code(c *codec.Coder) {
	codec.Uint(c, &r.Reader)
	codec.Uint(c, &r.Start)
	codec.Uint(c, &r.End)
	r.Account.Code(c)
	codec.List(c, &r.Leaves, format.MaxPartitions)
}
