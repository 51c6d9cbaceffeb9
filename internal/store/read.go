package store

import (
	"bytes"
	"errors"
	"hash/maphash"

	"github.com/cockroachdb/pebble/v2"

	"noterelay.example/noterelay/internal/protocol/kv"
)

const (
	maxGaps      = 4096
	maxRecalled  = 1024
	recalledSize = 8 << 10 // of a value, at the most: enough for a wallet's snapshot
)

// A view reads the tables as of one checkpoint.
type view struct {
	iterators
	gaps     map[string][]byte // to → from, for ranges in which the tables hold nothing
	recalled *[maxRecalled]recall
	key      []byte
}

// iterators are kept between calls, because making one costs more than a seek.
type iterators struct {
	points map[byte]*pebble.Iterator // by a key's first byte, so that each stays among its own files
	span   *pebble.Iterator          // nil while a Scan uses it
	bodies bodyReader
}

// A recall is a recent lookup. One request asks about an absent wallet many times.
type recall struct{ key, value []byte }

func (its iterators) close() (err error) {
	for _, it := range its.points {
		err = errors.Join(err, it.Close())
	}
	for _, it := range []*pebble.Iterator{its.span, its.bodies.Iterator} {
		if it != nil {
			err = errors.Join(err, it.Close())
		}
	}
	return err
}

// Get implements kv.Map.
func (s *Store) Get(key []byte) []byte {
	s.enter()
	defer s.leave()
	if s.queue.mayHold(key) {
		s.applyQueue()
	}
	e := s.active.find(key)
	switch {
	case e == nil:
		return s.getFrozen(key)
	case e.kind == kindAdd:
		return kv.Sum(nil, s.getFrozen(key), s.active.valueOf(e))
	}
	return s.active.copyOf(e)
}

// getFrozen is Get without the active layer.
func (s *Store) getFrozen(key []byte) []byte {
	f := s.frozen
	if f == nil {
		return s.getStored(key)
	}
	e := f.find(key)
	switch {
	case e == nil:
		return s.getStored(key)
	case e.kind != kindAdd:
		return f.copyOf(e)
	case f.sums != nil:
		return f.sums.copyOf(f.sums.find(key))
	}
	return kv.Sum(nil, s.getStored(key), f.valueOf(e))
}

func (s *Store) getStored(key []byte) []byte {
	v := &s.view
	v.key = dataKey(v.key, key)
	if r := s.foreseen.Load().find(v.key); r != nil {
		return r.value
	}
	if v.recalled == nil {
		v.recalled = new([maxRecalled]recall)
	}
	r := &v.recalled[maphash.Bytes(hashSeed, key)%maxRecalled]
	if bytes.Equal(r.key, v.key) {
		return r.value
	}
	value := s.lookUp(v.key)
	if len(value) <= recalledSize {
		r.key, r.value = append(r.key[:0], v.key...), value
	}
	return value
}

// pointOptions are for looking up single keys. That takes an iterator, because Pebble's own Get skips the bottom level's Bloom filters.
var pointOptions = &pebble.IterOptions{UseL6Filters: true}

func (s *Store) lookUp(key []byte) []byte {
	it := s.view.points[familyOf(key)]
	if it == nil {
		it = s.newIter(pointOptions)
		if s.view.points == nil {
			s.view.points = map[byte]*pebble.Iterator{}
		}
		s.view.points[familyOf(key)] = it
	}
	stored, err := seek(it, key)
	s.must(err)
	return bytes.Clone(s.valueOf(stored))
}

// valueOf returns the map's value for a stored one, valid until the next call.
func (s *Store) valueOf(stored []byte) []byte {
	value, err := s.foreseen.Load().follow(stored, s.log.salt, s.readBody)
	s.must(err)
	return value
}

func (s *Store) readBody(b body) ([]byte, error) {
	if s.view.bodies.Iterator == nil {
		s.view.bodies.Iterator = s.newIter(nil)
	}
	return s.view.bodies.read(b)
}

// seek returns what the tables hold at a key, valid until the iterator moves.
func seek(it *pebble.Iterator, key []byte) ([]byte, error) {
	if !it.SeekPrefixGE(key) {
		return nil, it.Error()
	}
	return it.ValueAndErr()
}

// stepTo is seek without the filters, which is several times as fast for keys that come in order.
func stepTo(it *pebble.Iterator, key []byte) ([]byte, error) {
	if !it.SeekGE(key) || !bytes.Equal(it.Key(), key) {
		return nil, it.Error()
	}
	return it.ValueAndErr()
}

func (s *Store) newIter(opts *pebble.IterOptions) *pebble.Iterator {
	it, err := s.tables.db.NewIter(opts)
	s.must(err)
	return it
}

// Scan implements kv.Map.
func (s *Store) Scan(from, to []byte, visit func(key, value []byte) bool) {
	if bytes.Compare(from, to) >= 0 {
		return
	}
	s.enter()
	defer s.leave()
	s.applyQueue()
	var layers [2]cursor // newest first
	layers[0].seek(s.active, from, to)
	if s.frozen != nil {
		layers[1].seek(s.frozen.layer, from, to)
	}
	stored := s.seekStored(from, to)
	defer s.release(stored)
	var buf []byte
	for {
		key, value, ok := s.least(&layers, stored, &buf)
		if !ok || value != nil && !visit(key, value) {
			return
		}
		for i := range layers {
			if c := &layers[i]; c.valid && bytes.Equal(c.key, key) {
				c.next()
			}
		}
		if stored != nil && stored.Valid() && bytes.Equal(stored.Key()[1:], key) && !stored.Next() {
			s.must(stored.Error())
		}
	}
}

// least returns the smallest key under the cursors, and its newest value, which may be in buf.
func (s *Store) least(layers *[2]cursor, stored *pebble.Iterator, buf *[]byte) (key, value []byte, ok bool) {
	var first *cursor
	for i := range layers {
		if c := &layers[i]; c.valid && (first == nil || bytes.Compare(c.key, first.key) < 0) {
			first = c
		}
	}
	switch {
	case stored != nil && stored.Valid() && (first == nil || bytes.Compare(stored.Key()[1:], first.key) < 0):
		value, err := stored.ValueAndErr()
		s.must(err)
		*buf = append((*buf)[:0], s.valueOf(value)...) // the visit may follow another pointer
		return stored.Key()[1:], *buf, true
	case first == nil:
		return nil, nil, false
	case first.kind == kindAdd:
		return first.key, s.Get(first.key), true
	}
	return first.key, first.value, true
}

// seekStored returns an iterator at the tables' first key in [from, to), or nil if
// there is none. A mailbox that keeps up is scanned often, and never has one.
func (s *Store) seekStored(from, to []byte) *pebble.Iterator {
	v := &s.view
	if gap, ok := v.gaps[string(to)]; ok && bytes.Compare(gap, from) <= 0 {
		return nil
	}
	it := v.span
	v.span = nil
	if it == nil {
		it = s.newIter(nil)
	}
	v.key = dataKey(v.key, from)
	it.SetBounds(v.key, dataKey(nil, to))
	if it.First() {
		return it
	}
	defer s.release(it)
	s.must(it.Error())
	if v.gaps == nil || len(v.gaps) >= maxGaps {
		v.gaps = map[string][]byte{}
	}
	v.gaps[string(to)] = bytes.Clone(from)
	return nil
}

// release keeps an iterator for the next Scan, unless a nested one left its own.
func (s *Store) release(it *pebble.Iterator) {
	if s.view.span == nil {
		s.view.span = it
	} else if it != nil {
		s.must(it.Close())
	}
}
