package format

import (
	"cmp"
	"errors"

	"noterelay.example/noterelay/internal/format/codec"
)

// A Term is one replica's turn as the only source of a chain's entries.
type Term struct {
	Counter  uint64
	Operator uint8
	Nonce    uint64 // drawn at process start, so that no restart reuses a term
}

// Code implements codec.Value.
func (t *Term) Code(c *codec.Coder) {
	codec.Uint(c, &t.Counter)
	codec.Uint(c, &t.Operator)
	codec.Uint(c, &t.Nonce)
}

// Compare orders terms field by field.
func (t Term) Compare(u Term) int {
	return cmp.Or(cmp.Compare(t.Counter, u.Counter), cmp.Compare(t.Operator, u.Operator), cmp.Compare(t.Nonce, u.Nonce))
}

// A Claim names a writer process. A higher one fences all lower ones.
type Claim struct{ Counter, Nonce uint64 }

// Code implements codec.Value.
func (w *Claim) Code(c *codec.Coder) {
	codec.Uint(c, &w.Counter)
	codec.Uint(c, &w.Nonce)
}

// Compare orders claims field by field.
func (w Claim) Compare(x Claim) int {
	return cmp.Or(cmp.Compare(w.Counter, x.Counter), cmp.Compare(w.Nonce, x.Nonce))
}

// A Ballot is what replicas vote for: a chain up to one transition, in one term.
// Number 0, with a zero hash, is the empty chain.
type Ballot struct {
	Partition Address
	Term      Term
	Number    uint64
	Hash      Hash
}

// Code implements codec.Value.
func (b *Ballot) Code(c *codec.Coder) {
	b.Partition.Code(c)
	b.Term.Code(c)
	codec.Uint(c, &b.Number)
	b.Hash.Code(c)
}

// Statement is what a vote attests.
func (b *Ballot) Statement(net *Network) Hash { return net.Digest("vote", b.Code) }

// A Certificate proves that a transition, and all before it, are committed.
type Certificate struct {
	Ballot
	Proof Proof
}

// Code implements codec.Value.
func (t *Certificate) Code(c *codec.Coder) {
	t.Ballot.Code(c)
	t.Proof.Code(c)
}

// Verify checks the certificate's votes.
func (t *Certificate) Verify(net *Network) error { return t.Proof.verifyVotes(net, t.Statement(net)) }

// A Stretch is consecutive headers of one chain, and the certificate of the last.
type Stretch struct {
	Headers     []Header
	Certificate Certificate
}

// Code implements codec.Value.
func (s *Stretch) Code(c *codec.Coder) {
	codec.List(c, &s.Headers, MaxHeaders)
	s.Certificate.Code(c)
}

// Verify checks that there is a header, and that all are committed transitions of partition.
func (s *Stretch) Verify(net *Network, partition Address) error {
	if len(s.Headers) == 0 || s.Certificate.Partition != partition {
		return errors.New("a stretch is empty, or of another chain")
	}
	number, hash := s.Certificate.Number, s.Certificate.Hash
	for i := len(s.Headers) - 1; i >= 0; i-- {
		h := &s.Headers[i]
		if h.Partition != partition || h.Number != number || h.Hash(net) != hash {
			return errors.New("headers do not lead to their certificate")
		}
		number, hash = number-1, h.Previous
	}
	return s.Certificate.Verify(net)
}
