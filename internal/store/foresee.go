package store

import (
	"bytes"
	"hash/maphash"
	"iter"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

const foreseenSlots = 1 << 15

// foreseen holds the tables' values for keys that the owner is about to read. Any goroutine may use it.
//
// The tables change only when they absorb the frozen layer, and only in that layer's keys, which a read finds
// in the layer first. So a value is good until the layer is dropped, and the store then begins a new foreseen.
// A lookup takes the foreseen before its iterator, so it never files an older value in a newer one.
type foreseen [foreseenSlots]atomic.Pointer[recall]

func (f *foreseen) slot(key []byte) *atomic.Pointer[recall] {
	return &f[maphash.Bytes(hashSeed, key)%foreseenSlots]
}

// find takes a key with its dataPrefix.
func (f *foreseen) find(key []byte) *recall {
	if r := f.slot(key).Load(); r != nil && bytes.Equal(r.key, key) {
		return r
	}
	return nil
}

// Foresee looks keys up in the tables, so that the owner's Get of them will be quick. It is for other
// goroutines, which have time to spare. It changes no result, and leaves any error for the owner to meet.
func (s *Store) Foresee(keys iter.Seq[[]byte]) {
	if !s.scrubs.TryRLock() {
		return // the store is closing
	}
	defer s.scrubs.RUnlock()
	if s.running.Err() != nil {
		return
	}
	f := s.foreseen.Load()
	var it *pebble.Iterator
	var key []byte
	for name := range keys {
		key = dataKey(key, name)
		if f.find(key) != nil {
			continue
		}
		var err error
		if it == nil {
			it, err = s.tables.db.NewIter(pointOptions)
			if err != nil {
				return
			}
		}
		value, err := seek(it, key)
		if b, found := bodyAt(value, s.log.salt); found {
			value, err = b.read(it)
		}
		if err != nil {
			break
		}
		if len(value) <= recalledSize {
			f.slot(key).Store(&recall{bytes.Clone(key), bytes.Clone(value)})
		}
	}
	if it != nil {
		_ = it.Close() // which repeats the error of a seek
	}
}
