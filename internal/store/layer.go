package store

import (
	"bytes"

	"noterelay.example/noterelay/internal/protocol/kv"
)

// The kinds of write. Their numbers are stored in the log.
const (
	kindNone   byte = 0 // in a layer: an insert that was deleted again
	kindPut    byte = 1
	kindInsert byte = 2 // in a layer: nothing below holds the key, so a delete needs no marker
	kindDelete byte = 3
	kindAdd    byte = 4 // the value is a tally, to be added to what lies below
)

const (
	entryOverhead = 64 // roughly what an entry costs in memory besides its data
	pageEntries   = 1024
)

// An entry is the net effect of a layer's writes to one key.
type entry struct {
	key, value span
	room       uint32 // for a later value in the same place
	kind       byte
	lent       bool // its value is in the layer's map of those
}

// A lentValue takes no room in the arena. Its lender mostly has it in memory anyway.
type lentValue struct {
	encode kv.Encoder
	size   int
}

// An entryID counts from 1.
type entryID uint32

// A layer is the net effect of consecutive rounds that the tables do not hold yet.
//
// It holds next to no pointers, since the collector's visit to each would stall every
// acknowledgment. Keys are found by hash, and sorted only where a scan needs them.
type layer struct {
	arena
	order
	pages     []*[pageEntries]entry
	entries   entryID
	index     index
	lent      map[*entry]lentValue
	lentBytes int
	sum       []byte // saves allocations
	warmed    byte   // keeps the compiler from dropping the reads in warm
}

func newLayer() *layer { return &layer{lent: map[*entry]lentValue{}} }

// size is about the memory that the layer takes.
func (l *layer) size() int { return l.used + int(l.entries)*entryOverhead }

func (l *layer) entry(id entryID) *entry { return &l.pages[(id-1)/pageEntries][(id-1)%pageEntries] }

func (l *layer) keyOf(id entryID) []byte { return l.bytes(l.entry(id).key) }

// valueOf is nil for a delete, and valid until the layer's next write.
func (l *layer) valueOf(e *entry) []byte {
	if e.kind == kindDelete {
		return nil
	}
	if e.lent {
		return l.lent[e].encode(make([]byte, 0, l.lent[e].size))
	}
	return l.bytes(e.value)
}

// copyOf is valueOf for a reader that keeps it.
func (l *layer) copyOf(e *entry) []byte { return bytes.Clone(l.valueOf(e)) }

// search returns the key's entry, or nil.
func (l *layer) search(key []byte, hash uint32) (found *entry) {
	l.index.candidates(hash, func(id entryID) bool {
		if e := l.entry(id); bytes.Equal(l.bytes(e.key), key) {
			found = e
		}
		return found == nil
	})
	return found
}

// find returns the layer's word on a key, or nil if it has none.
func (l *layer) find(key []byte) *entry {
	if e := l.search(key, hashOf(key)); e != nil && e.kind != kindNone {
		return e
	}
	return nil
}

func (l *layer) add(key []byte, hash uint32) *entry {
	if l.entries%pageEntries == 0 {
		l.pages = append(l.pages, new([pageEntries]entry))
	}
	l.entries++
	e := l.entry(l.entries)
	e.key = l.store(key)
	l.index.add(slot{hash, l.entries})
	l.enlist(l.entries, key)
	return e
}

// apply copies the key and the value.
func (l *layer) apply(kind byte, key, value []byte) {
	hash := hashOf(key)
	e := l.search(key, hash)
	if e == nil {
		e = l.add(key, hash)
	}
	switch { // only the layer's first write to a key knows what lies below
	case e.kind == kindNone:
		e.kind = kind
	case kind == kindAdd && e.kind != kindDelete:
		l.sum = kv.Sum(l.sum[:0], l.valueOf(e), value)
		value = l.sum
	case e.kind == kindInsert && kind == kindDelete:
		l.forget(e)
		return
	case e.kind == kindInsert:
	case kind == kindDelete:
		e.kind = kindDelete
	default:
		e.kind = kindPut
	}
	l.setValue(e, value)
}

func (l *layer) insertLent(key []byte, value lentValue) {
	l.apply(kindInsert, key, nil)
	e := l.find(key)
	e.lent, l.lent[e] = true, value
	l.lentBytes += value.size
}

func (l *layer) setValue(e *entry, value []byte) {
	if e.lent {
		l.lentBytes -= l.lent[e].size
		delete(l.lent, e)
		e.lent = false
	}
	if e.value.alone() {
		l.release(e.value)
		e.value, e.room = span{}, 0
	}
	if len(value) > int(e.room) {
		e.value, e.room = l.store(value), uint32(len(value))
	} else {
		e.value.size = uint32(len(value))
		copy(l.bytes(e.value), value)
	}
}

// cancel forgets a key if this layer inserted it.
func (l *layer) cancel(key []byte) bool {
	e := l.find(key)
	if e == nil || e.kind != kindInsert {
		return false
	}
	l.forget(e)
	return true
}

func (l *layer) forget(e *entry) {
	l.setValue(e, nil)
	e.kind = kindNone
}
