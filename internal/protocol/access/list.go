package access

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
)

// MaxPerKey is how many revocations each of a seat's keys adds to the seat's room.
// So the thief of a key cannot leave its successor none.
const MaxPerKey = 1 << 16

var errForged = errors.New("a revocation is not signed by the operator that issued the token")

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

// A Revocation is an operator's word that one of its tokens has ended. It belongs to the seat, and outlives a
// handover, as the ids of an issuer's tokens do. A replaced key cannot add one, since no node hears that key.
type Revocation struct {
	Name
	Signature format.Signature
}

// Code implements codec.Value.
func (r *Revocation) Code(c *codec.Coder) {
	r.Name.Code(c)
	r.Signature.Code(c)
}

// Sign revokes a token, with the key of the operator that issued it.
func Sign(net *format.Network, key format.Key, name Name) Revocation {
	return Revocation{name, net.Sign(key, net.Digest("revocation", name.Code))}
}

func (r *Revocation) valid(net *format.Network) bool {
	if int(r.Operator) >= len(net.Operators) {
		return false
	}
	digest := net.Digest("revocation", r.Name.Code)
	return slices.ContainsFunc(net.Tenures(int(r.Operator)), func(t *format.Tenure) bool { return net.Verify(t.Key, digest, r.Signature) })
}

// A List is the revocations that a node knows. It only grows. The Core fills it, and any goroutine may read it.
type List struct {
	// Grew, if set, is called by the Core's goroutine after each addition. It must not wait.
	Grew func()

	mu    sync.RWMutex
	names map[Name]bool

	// Only the Core reads these.
	entries []Revocation // in the order in which this process learnt them
	seats   [format.MaxOperators]seatSum
}

// A seatSum sums up one operator's revocations, in any order. Only that operator could craft a collision.
type seatSum struct {
	count int
	ids   format.Hash
}

// Has reports whether a name is revoked.
func (l *List) Has(name Name) bool {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.names[name]
}

// Bars reports whether a token is revoked, by itself or with all of its issuer's.
func (l *List) Bars(t *format.Token) bool { return l.bars(t.ID, t.Origin()) }

func (l *List) bars(id format.TokenID, from format.Origin) bool {
	return l.Has(Name{from.Operator, id}) || from.Issuer != format.TokenID{} && l.Has(Name{from.Operator, from.Issuer})
}

// Len counts the revocations.
func (l *List) Len() int {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return len(l.names)
}

// digest is the same for equal lists, and zero for an empty one.
func (l *List) digest() format.Hash {
	if len(l.entries) == 0 {
		return format.Hash{}
	}
	var sums []byte
	for i := range l.seats {
		sums = append(sums, l.seats[i].ids[:]...)
	}
	return sha256.Sum256(sums)
}

// admits returns why a new revocation cannot be taken, or nil.
func (l *List) admits(net *format.Network, r *Revocation) error {
	if !r.valid(net) {
		return errForged
	}
	if room := MaxPerKey * len(net.Tenures(int(r.Operator))); l.seats[r.Operator].count >= room {
		return fmt.Errorf("operator %d has reached the limit of %d revoked tokens", r.Operator, room)
	}
	return nil
}

func (l *List) insert(r Revocation) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.names == nil {
		l.names = map[Name]bool{}
	}
	l.names[r.Name], l.entries = true, append(l.entries, r)
	seat := &l.seats[r.Operator]
	seat.count++
	for i, b := range sha256.Sum256(r.ID[:]) {
		seat.ids[i] ^= b
	}
}
