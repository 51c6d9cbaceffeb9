// Package kv is the protocol's whole view of a disk: an ordered map, and segments for bulk.
package kv

import "errors"

// Map is an ordered map of byte strings with one owner. Reads see earlier
// writes at once; the owner decides separately when they become durable.
//
// A Map never reports "absent" for a key that it failed to read. It panics with
// a Failure instead, because no rule could safely go on.
type Map interface {
	Reader
	// Scan visits the keys in [from, to) in order, until visit returns false.
	// The key and value are valid only during the visit, which may Get but not write.
	Scan(from, to []byte, visit func(key, value []byte) bool)
	// Put sets key. It copies both arguments. The value must not be empty.
	Put(key, value []byte)
	// Insert is Put for a key known to be absent, which lets a Delete that follows soon cancel it.
	Insert(key, value []byte)
	// InsertLent is Insert for a large value that is soon deleted, and that the caller has in memory anyway.
	// The Map may keep the encoder in place of a copy. The size is a guess, best on the high side.
	InsertLent(key []byte, size int, value Encoder)
	// Add sets key to the Sum of its value, if it has one, and a tally. Unlike a Get and a Put, it need not wait for the disk.
	Add(key, tally []byte)
	// Delete removes key, if it is there.
	Delete(key []byte)
	// Segments returns the files beside the map.
	Segments() Segments
}

// A Reader looks up single keys of a Map.
type Reader interface {
	// Get returns the value of key, or nil. The result stays valid and must not be changed.
	Get(key []byte) []byte
}

// An Encoder appends a value to a buffer. Any goroutine may call it at any time, and gets the same bytes.
type Encoder func(buf []byte) []byte

// Failure is the panic value of a Map whose disk failed or is damaged.
type Failure struct{ Err error }

// ErrInconsistent is the cause of a Failure when stored values contradict each other.
var ErrInconsistent = errors.New("the stored state is inconsistent")
