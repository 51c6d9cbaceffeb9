// Package revoke keeps the revoked access tokens. Each operator has a list that
// only grows, and only it can sign an entry, so copies merge in any order and no
// operator can lock out another's customers.
//
// A list belongs to the seat, and outlives a handover, as the ids of an issuer's tokens do.
// A replaced key cannot add to it, since nodes take entries only from keys in office.
package revoke

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
)

// MaxPerOperator is how many revocations fit in one notice, and how many each of a seat's keys adds
// to its list's room. So the thief of a key cannot leave its successor a full list.
const MaxPerOperator = 1 << 16

// A Name tells tokens apart. Two operators may choose the same id.
type Name struct {
	Operator uint8
	ID       format.TokenID
}

// NameOf returns a token's name.
func NameOf(t *format.Token) Name { return Name{t.Operator, t.ID} }

// Code implements codec.Value.
func (n *Name) Code(c *codec.Coder) {
	codec.Uint(c, &n.Operator)
	c.Fixed(n.ID[:])
}

// An Entry is an operator's word that one of its tokens is revoked.
type Entry struct {
	Name
	Signature format.Signature
}

// Code implements codec.Value.
func (e *Entry) Code(c *codec.Coder) {
	e.Name.Code(c)
	e.Signature.Code(c)
}

// Sign revokes a token, with the key of the operator that issued it.
func Sign(net *format.Network, key format.Key, name Name) Entry {
	return Entry{name, net.Sign(key, net.Digest("revocation", name.Code))}
}

func (e *Entry) valid(net *format.Network) bool {
	if int(e.Operator) >= len(net.Operators) {
		return false
	}
	digest := net.Digest("revocation", e.Name.Code)
	return slices.ContainsFunc(net.Tenures(int(e.Operator)), func(t *format.Tenure) bool { return net.Verify(t.Key, digest, e.Signature) })
}

// Digests sums up each operator's list. Equal lists have equal digests.
type Digests [format.MaxOperators]format.Hash

func (d *Digests) add(name Name) {
	for i, b := range sha256.Sum256(name.ID[:]) {
		d[name.Operator][i] ^= b // in any order; only the list's own operator could craft a collision
	}
}

// A Set is one node's copy of all the lists. It is safe for concurrent use.
type Set struct {
	net *format.Network

	mu      sync.RWMutex
	names   map[Name]bool
	lists   [format.MaxOperators][]Entry
	digests Digests
}

// NewSet returns an empty set.
func NewSet(net *format.Network) *Set { return &Set{net: net, names: map[Name]bool{}} }

// Has reports whether a name is revoked.
func (s *Set) Has(name Name) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.names[name]
}

// Bars reports whether a token is revoked, by itself or with all of its issuer's.
func (s *Set) Bars(t *format.Token) bool {
	return s.Has(NameOf(t)) || t.Delegated() && s.Has(Name{t.Operator, format.IssuerID(t.Delegation.Issuer)})
}

// Len counts the revoked tokens.
func (s *Set) Len() int {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return len(s.names)
}

// Digests returns the lists' digests.
func (s *Set) Digests() Digests {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.digests
}

// Add returns the entries that were new. It stops at one that is forged, or past the limit.
func (s *Set) Add(entries ...Entry) (added []Entry, err error) {
	for _, e := range entries {
		if s.Has(e.Name) {
			continue
		}
		if !e.valid(s.net) {
			return added, errors.New("a revocation is not signed by the operator that issued the token")
		}
		if err := s.insert(e); err != nil {
			return added, err
		}
		added = append(added, e)
	}
	return added, nil
}

func (s *Set) insert(e Entry) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.names[e.Name] {
		return nil
	}
	if room := MaxPerOperator * len(s.net.Tenures(int(e.Operator))); len(s.lists[e.Operator]) >= room {
		return fmt.Errorf("operator %d has reached the limit of %d revoked tokens", e.Operator, room)
	}
	s.names[e.Name], s.lists[e.Operator] = true, append(s.lists[e.Operator], e)
	s.digests.add(e.Name)
	return nil
}

// Without returns a copy that lacks some entries.
func (s *Set) Without(entries []Entry) *Set {
	s.mu.RLock()
	defer s.mu.RUnlock()
	left := map[Name]bool{}
	for _, e := range entries {
		left[e.Name] = true
	}
	rest := NewSet(s.net)
	for _, e := range slices.Concat(s.lists[:]...) {
		if !left[e.Name] {
			_ = rest.insert(e) // it had room in s
		}
	}
	return rest
}

// Missing returns one list that a copy with these digests may lack part of, or as much of it as fits in
// a notice. It draws that at random, so that one that never agrees cannot starve the rest.
func (s *Set) Missing(theirs Digests) []Entry {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, operator := range rand.Perm(len(theirs)) {
		if list := s.lists[operator]; len(list) > 0 && theirs[operator] != s.digests[operator] {
			parts := slices.Collect(slices.Chunk(list, MaxPerOperator))
			return slices.Clone(parts[rand.N(len(parts))])
		}
	}
	return nil
}

// An Offer is what two nodes tell each other.
type Offer struct {
	Digests Digests
	Entries []Entry
}

// Code implements codec.Value. An empty list costs one byte.
func (o *Offer) Code(c *codec.Coder) {
	for i := range o.Digests {
		filled := o.Digests[i] != format.Hash{}
		c.Bool(&filled)
		if filled {
			o.Digests[i].Code(c)
		}
	}
	codec.List(c, &o.Entries, MaxPerOperator)
}
