package format

import (
	"errors"
	"fmt"

	"noterelay.example/noterelay/internal/format/codec"
)

// A Header is the part of a transition that auditors see. Its hash is the transition's.
type Header struct {
	Partition  Address
	Number     uint64   // from 1
	Previous   Hash     // zero in transition 1
	Account    Hash     // the same all along a chain; zero for a lone partition
	SubRoot    Hash     // a salted commitment to the state after the transition
	Marks      []uint64 // for each of the account's partitions, its newest transition that this chain consumed from
	Checkpoint uint64   // the newest transition whose Change holds the whole state
	ChangeHash Hash
	SpentHash  Hash // of the ids consumed
	PaidHash   Hash // of the outputs' ids
}

// Code implements codec.Value.
func (h *Header) Code(c *codec.Coder) {
	h.Partition.Code(c)
	codec.Uint(c, &h.Number)
	h.Previous.Code(c)
	h.Account.Code(c)
	h.SubRoot.Code(c)
	codec.Uints(c, &h.Marks, MaxPartitions)
	codec.Uint(c, &h.Checkpoint)
	h.ChangeHash.Code(c)
	h.SpentHash.Code(c)
	h.PaidHash.Code(c)
}

// Hash returns the transition's hash, which its writer signs.
func (h *Header) Hash(net *Network) Hash { return net.Digest("transition", h.Code) }

// ChangeHash commits to a transition's encrypted state change.
func ChangeHash(net *Network, change []byte) Hash {
	return net.Digest("change", func(c *codec.Coder) { c.Bytes(&change, MaxChange) })
}

// A Source says that the next Count consumed ids are in one run, in the run's order.
type Source struct {
	Position
	Count uint16
}

// Code implements codec.Value.
func (s *Source) Code(c *codec.Coder) {
	s.Position.Code(c)
	codec.Uint(c, &s.Count)
}

// A Transition is one signed step of a partition's chain.
type Transition struct {
	Header
	Signature Signature
	Change    []byte   // encrypted to the writer, after an optional Public part
	Binding   *Account // in transition 1 of a chain that has an Account, and in one that moves on to a later version
	Consumed  []NoteID
	Sources   []Source // where to find Consumed; a hint, not signed
	Outputs   []Note

	known
}

// known is what has been worked out of a transition, and need not be again.
type known struct {
	hash   Hash
	public *Public // of Change, if it has one
	signed bool    // by the partition's own key
}

// Code implements codec.Value.
func (t *Transition) Code(c *codec.Coder) {
	if c.Decoding() {
		t.known = known{}
	}
	t.Header.Code(c)
	t.Signature.Code(c)
	c.Bytes(&t.Change, MaxChange)
	codec.Option(c, &t.Binding)
	codec.List(c, &t.Consumed, MaxConsumed)
	codec.List(c, &t.Sources, MaxConsumed)
	codec.Each(c, &t.Outputs, MaxOutputs, codeOutput)
}

// Hash is the header's hash, remembered. Sign and the checks compute it, after
// which goroutines may share the transition.
func (t *Transition) Hash(net *Network) Hash {
	if t.hash == (Hash{}) {
		t.hash = t.Header.Hash(net)
	}
	return t.hash
}

// Size is what the transition counts for in pages and tails.
func (t *Transition) Size() int {
	bytes := 512 + len(t.Change) + 32*len(t.Consumed) + 16*len(t.Sources) + SizeOf(t.Outputs)
	if t.Binding.Version() > 0 { // a chain carries the founded account once, but may carry a later version in each transition
		bytes += t.Binding.Size()
	}
	return bytes
}

// Adds is the bytes that the transition adds to a disk, apart from its header and the ids that it consumes.
func (t *Transition) Adds() int { return len(t.Change) + SizeOf(t.Outputs) + t.Binding.Size() }

// Stamp returns the stamp that output i of this transition must carry.
func (h *Header) Stamp(i int) *Stamp { return &Stamp{h.Account, h.Partition, h.Number, uint16(i)} }

// SpentHash commits to the ids that a transition consumes.
func SpentHash(net *Network, consumed []NoteID) Hash {
	return net.Digest("spent", func(c *codec.Coder) { codec.List(c, &consumed, MaxConsumed) })
}

// PaidHash commits to the ids of a transition's outputs.
func PaidHash(net *Network, outputs []Note) Hash {
	return net.Digest("paid", func(c *codec.Coder) {
		codec.Each(c, &outputs, MaxOutputs, func(c *codec.Coder, n *Note) { n.ID.Code(c) })
	})
}

// Sign fills in the header's three hashes, and signs it.
func (t *Transition) Sign(net *Network, key Key) {
	t.ChangeHash, t.SpentHash, t.PaidHash = ChangeHash(net, t.Change), SpentHash(net, t.Consumed), PaidHash(net, t.Outputs)
	t.known = known{hash: t.Header.Hash(net)}
	t.Signature = net.Sign(key.Signer(), t.hash)
}

// Check checks all that can be known of a proposed transition from it alone.
func (t *Transition) Check(net *Network) error {
	if err := t.CheckCommitted(net); err != nil {
		return err
	}
	public, err := t.readPublic()
	if err != nil {
		return err
	}
	if t.PaidHash != PaidHash(net, t.Outputs) {
		return errors.New("a transition's outputs do not match its header")
	}
	if t.Amends() {
		_, err := OpenAmendment(net, &t.Header, t.Change)
		return err
	}
	return t.checkSigner(net, &public.Custody)
}

// CheckCommitted is Check for a transition that a certificate covers. Such a one
// has lost the outputs that have reached their mailboxes, and its sources unless its notes are kept.
func (t *Transition) CheckCommitted(net *Network) error {
	if err := t.CheckShape(net); err != nil {
		return err
	}
	if t.ChangeHash != ChangeHash(net, t.Change) || t.SpentHash != SpentHash(net, t.Consumed) {
		return errors.New("a transition's body does not match its header")
	}
	return CheckNotes(net, t.Outputs)
}

// CheckShape is the part of Check that hashes no body and verifies no signature.
func (t *Transition) CheckShape(net *Network) error {
	if t.Number == 0 || t.Checkpoint > t.Number {
		return errors.New("a transition's number or checkpoint is out of range")
	}
	t.Hash(net)
	t.rememberPublic()
	return errors.Join(t.checkBinding(net), t.checkSources(), t.checkOutputs())
}

func (t *Transition) checkBinding(net *Network) error {
	place := t.Public().Roster
	if (t.Binding != nil) != (t.Number == 1 && t.Account != Hash{} || place.Number == t.Number) {
		return errors.New("transition 1 must carry the account that the chain is bound to, and no other unless it states a new version")
	}
	if t.Binding == nil {
		return nil
	}
	if t.Binding.ID(net) != t.Account || t.Binding.Index(t.Partition) < 0 {
		return errors.New("a chain can be bound only to an account that lists it")
	}
	if t.Binding.Version() != place.Version {
		return errors.New("a transition carries another version of its account than it states")
	}
	return t.Binding.Verify(net)
}

func (t *Transition) checkSources() error {
	count := 0
	for _, s := range t.Sources {
		if s.Count == 0 {
			return errors.New("a source names no note")
		}
		count += int(s.Count)
	}
	if count != len(t.Consumed) && count > 0 { // replicas do not store them
		return fmt.Errorf("a transition consumes %d notes, and gives sources for %d", len(t.Consumed), count)
	}
	return nil
}

func (t *Transition) checkOutputs() error {
	sealed := 0
	for i, n := range t.Outputs {
		if n.Stamp == nil || *n.Stamp != *t.Stamp(int(n.Stamp.Index)) || i > 0 && n.Stamp.Index <= t.Outputs[i-1].Stamp.Index {
			return fmt.Errorf("output %d does not carry its transition's stamp", i)
		}
		sealed += len(n.Sealed)
	}
	if sealed > MaxOutputBytes {
		return fmt.Errorf("a transition's outputs have %d bytes, over the limit of %d", sealed, MaxOutputBytes)
	}
	return nil
}
