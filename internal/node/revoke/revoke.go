// Package revoke keeps the revoked access tokens. Each operator has a list that
// only grows, and only it can sign an entry, so copies merge in any order and no
// operator can lock out another's customers.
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

// MaxPerOperator is how many tokens one operator can revoke. Its whole list fits in one notice.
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
	return int(e.Operator) < len(net.Operators) && net.Verify(net.Tenure(int(e.Operator)).Key, net.Digest("revocation", e.Name.Code), e.Signature)
}

// Digests sums up each operator's list. Equal lists have equal digests.
type Digests [format.MaxOperators]format.Hash

// A Set is one node's copy of all the lists. It is safe for concurrent use.
type Set struct {
	net *format.Network

	mu      sync.RWMutex
	names   map[Name]bool
	lists   [format.MaxOperators][]Entry
	digests Digests

	checkedIn int // the generation in which DropLapsed last looked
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
	if len(s.lists[e.Operator]) >= MaxPerOperator {
		return fmt.Errorf("operator %d has reached the limit of %d revoked tokens", e.Operator, MaxPerOperator)
	}
	s.names[e.Name], s.lists[e.Operator] = true, append(s.lists[e.Operator], e)
	for i, b := range sha256.Sum256(e.ID[:]) {
		s.digests[e.Operator][i] ^= b // in any order; only the list's own operator could craft a collision
	}
	return nil
}

// DropLapsed empties the lists of keys that have been replaced, and reports whether there were any. Those keys' tokens
// have lapsed anyway, and the seat's new holder starts a list of its own. Call it before Add, so that no list has two signers.
func (s *Set) DropLapsed() (dropped bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	generation := s.net.Generation()
	if generation == s.checkedIn {
		return false
	}
	s.checkedIn = generation
	for operator, list := range s.lists {
		if len(list) == 0 || list[0].valid(s.net) {
			continue
		}
		for _, e := range list {
			delete(s.names, e.Name)
		}
		s.lists[operator], s.digests[operator], dropped = nil, format.Hash{}, true
	}
	return dropped
}

// Missing returns one list that a copy with these digests may lack part of. It
// draws the list at random, so that one that never agrees cannot starve the rest.
func (s *Set) Missing(theirs Digests) []Entry {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, operator := range rand.Perm(len(theirs)) {
		if list := s.lists[operator]; len(list) > 0 && theirs[operator] != s.digests[operator] {
			return slices.Clone(list)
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
