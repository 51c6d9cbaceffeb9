// Package statestore is a client's small ordered store, in a locked folder or in memory.
package statestore

import (
	"bytes"
	"errors"
	"sync"

	"github.com/tidwall/btree"
)

// ErrLocked reports a folder that is open elsewhere.
var ErrLocked = errors.New("the state folder is in use by another process")

// ErrDamaged reports a folder that has lost or garbled something that was written to it.
var ErrDamaged = errors.New("the state folder is damaged")

// A Store is an ordered map that is safe for concurrent use.
type Store interface {
	// Get returns the value of key, or nil.
	Get(key string) ([]byte, error)
	// GetAll is Get for many keys, and far quicker if they are in order.
	GetAll(keys []string) ([][]byte, error)
	// Next returns the first entry in [from, to), or a nil value.
	Next(from, to string) (key string, value []byte, err error)
	// Apply makes the edits, all or none, and returns once they are durable.
	Apply(edits []Edit) error
	// Stage is Apply for very many edits of single keys, which must ascend. It does most
	// of the work at once, beside any other calls, but makes the edits only when apply is called.
	Stage(sorted []Edit) (apply func() error, err error)
	// Merge rewrites the whole store now. After many staged edits, the next opening would otherwise wait for that.
	Merge() error
	// OnFailure calls then once the store has failed for good, which its work in the background can make it do.
	OnFailure(then func(error))
	// Close releases the store. Calls that race with it, or follow it, may fail but do no harm.
	Close() error
}

// An Edit sets Key to Value, which the store may keep. With a nil Value it
// deletes Key, or all of [Key, Until) if Until is set.
type Edit struct {
	Key, Until string
	Value      []byte
}

// A Memory is a Store that lasts as long as the process. The zero value is empty.
type Memory struct {
	mu      sync.Mutex
	entries btree.Map[string, []byte]
}

// InMemory returns an empty Memory.
func InMemory() Store { return &Memory{} }

// CopyTo replaces what other holds. Nothing may use other meanwhile.
func (m *Memory) CopyTo(other *Memory) {
	m.mu.Lock()
	defer m.mu.Unlock()
	other.entries = *m.entries.Copy()
}

// Get implements Store.
func (m *Memory) Get(key string) ([]byte, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	value, _ := m.entries.Get(key)
	return bytes.Clone(value), nil
}

// GetAll implements Store.
func (m *Memory) GetAll(keys []string) ([][]byte, error) {
	values := make([][]byte, len(keys))
	for i, key := range keys {
		values[i], _ = m.Get(key) // never fails
	}
	return values, nil
}

// Next implements Store.
func (m *Memory) Next(from, to string) (string, []byte, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	key, value := m.next(from, to)
	return key, bytes.Clone(value), nil
}

func (m *Memory) next(from, to string) (key string, value []byte) {
	m.entries.Ascend(from, func(k string, v []byte) bool {
		if k < to {
			key, value = k, v
		}
		return false
	})
	return key, value
}

// Apply implements Store.
func (m *Memory) Apply(edits []Edit) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, e := range edits {
		switch {
		case e.Value != nil:
			m.entries.Set(e.Key, e.Value)
		case e.Until == "":
			m.entries.Delete(e.Key)
		default:
			for key, value := m.next(e.Key, e.Until); value != nil; key, value = m.next(key, e.Until) {
				m.entries.Delete(key)
			}
		}
	}
	return nil
}

// Stage implements Store.
func (m *Memory) Stage(sorted []Edit) (func() error, error) {
	return func() error { return m.Apply(sorted) }, nil
}

// Merge implements Store.
func (m *Memory) Merge() error { return nil }

// OnFailure implements Store.
func (m *Memory) OnFailure(func(error)) {}

// Close implements Store.
func (m *Memory) Close() error { return nil }
