// Package crumb is what a desk's folder keeps of an old idempotency key: the start of its digest, and its transition's number.
//
// Callers choose their own ids, so nothing in one tells its age. With no crumbs, each new id would need a search of the chain's
// archives. An id with no crumb was never forgotten. One with a crumb was, unless another has the same start, so only the chain can say.
package crumb

import (
	"encoding/binary"

	"noterelay.example/noterelay/client/internal/statestore"
)

const (
	table, pastTable = "Q", "R"
	// After a billion ids, about one new id in 280,000 meets another's crumb.
	digestBytes = 6
)

// A Digest is the key of a payout.
type Digest = [16]byte

func keyOf(d Digest) string { return table + string(d[:digestBytes]) }

// Leave returns the edit that stores a crumb. It takes the place of any with the same start.
func Leave(d Digest, number uint64) statestore.Edit {
	return statestore.Edit{Key: keyOf(d), Value: binary.AppendUvarint(nil, number)}
}

// Find returns the transition in which to look first for a payout, or 0 if the store has never forgotten it.
func Find(s statestore.Store, d Digest) (uint64, error) {
	value, err := s.Get(keyOf(d))
	number, _ := binary.Uvarint(value)
	return number, err
}

// Any reports whether the store has forgotten anything.
func Any(s statestore.Store) (bool, error) {
	_, value, err := s.Next(table, pastTable)
	return value != nil, err
}
