package store

import (
	"bytes"
	"hash/maphash"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"noterelay.example/noterelay/internal/protocol/kv"
)

const foreseenSlots = 1 << 12

// foreseen holds the tables' values for keys that the owner is about to read. Any goroutine may use it.
//
// The tables change only when they absorb the frozen layer, and only in that layer's keys, which a read finds
// in the layer first. So a value is good until the layer is dropped, and the store then begins a new foreseen.
// A lookup takes the foreseen before its iterator, so it never files an older value in a newer one.
type foreseen [foreseenSlots]atomic.Pointer[recall]

func (f *foreseen) slot(key []byte) *atomic.Pointer[recall] {
	return &f[maphash.Bytes(hashSeed, key)%foreseenSlots]
}

// find takes a key as Pebble has it.
func (f *foreseen) find(key []byte) *recall {
	if r := f.slot(key).Load(); r != nil && bytes.Equal(r.key, key) {
		return r
	}
	return nil
}

// follow returns the map's value for a stored one, which may point to a body. It calls read for a body that was not foreseen.
func (f *foreseen) follow(stored []byte, s salt, read func(body) ([]byte, error)) ([]byte, error) {
	b, found := bodyAt(stored, s)
	if !found {
		return stored, nil
	}
	if known := f.find(b.appendKey(nil)); known != nil {
		return known.value, nil
	}
	return read(b)
}

// Foresee lends a reader of the tables alone, after whose reads the owner's own are quick. It is for other goroutines,
// which have time to spare. It changes no result. At an error it finds nothing, and leaves that for the owner to meet.
func (s *Store) Foresee(read func(kv.Reader)) {
	if !s.scrubs.TryRLock() {
		return // the store is closing
	}
	defer s.scrubs.RUnlock()
	if s.running.Err() != nil {
		return
	}
	r := &foreseer{store: s, seen: s.foreseen.Load()}
	read(r)
	if r.points != nil {
		_ = r.points.Close() // which repeats the error of a seek
	}
}

type foreseer struct {
	store  *Store
	seen   *foreseen
	points *pebble.Iterator
	key    []byte
}

// Get keeps a small value for the owner. A larger one is at least in Pebble's cache.
func (r *foreseer) Get(name []byte) []byte {
	r.key = dataKey(r.key, name)
	if known := r.seen.find(r.key); known != nil {
		return known.value
	}
	if !r.open() {
		return nil
	}
	stored, err := seek(r.points, r.key)
	if err != nil {
		return nil
	}
	value, err := r.seen.follow(stored, r.store.log.salt, r.readBody)
	if err != nil {
		return nil
	}
	return r.keep(r.key, value)
}

// keep returns a copy of the value.
func (r *foreseer) keep(key, value []byte) []byte {
	value = bytes.Clone(value)
	if len(value) <= recalledSize {
		r.seen.slot(key).Store(&recall{bytes.Clone(key), value})
	}
	return value
}

func (r *foreseer) open() bool {
	if r.points == nil {
		r.points, _ = r.store.tables.db.NewIter(pointOptions) // nil at an error
	}
	return r.points != nil
}

func (r *foreseer) readBody(b body) ([]byte, error) {
	defer r.points.SetBounds(nil, nil)
	value, err := (&bodyReader{Iterator: r.points}).read(b)
	if err != nil {
		return nil, err
	}
	return r.keep(b.appendKey(nil), value), nil
}
