package store

import (
	"bytes"
	"errors"
	"hash/maphash"

	"github.com/cockroachdb/pebble/v2"
)

const (
	maxGaps      = 4096
	maxRecalled  = 1024
	recalledSize = 1 << 10 // of a value, at the most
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
}

// A recall is a recent lookup. One request asks about an absent wallet many times.
type recall struct{ key, value []byte }

func (its iterators) close() (err error) {
	for _, it := range its.points {
		err = errors.Join(err, it.Close())
	}
	if its.span != nil {
		err = errors.Join(err, its.span.Close())
	}
	return err
}

// Get implements kv.Map.
func (s *Store) Get(key []byte) []byte {
	s.enter()
	defer s.leave()
	if e := s.active.find(key); e != nil {
		return s.active.copyOf(e)
	}
	if s.frozen != nil {
		if e := s.frozen.find(key); e != nil {
			return s.frozen.copyOf(e)
		}
	}
	return s.getStored(key)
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

// lookUp uses an iterator because Pebble's own Get skips the bottom level's Bloom filters.
func (s *Store) lookUp(key []byte) []byte {
	it := s.view.points[familyOf(key)]
	if it == nil {
		it = s.newIter(&pebble.IterOptions{UseL6Filters: true})
		if s.view.points == nil {
			s.view.points = map[byte]*pebble.Iterator{}
		}
		s.view.points[familyOf(key)] = it
	}
	value, err := seek(it, key)
	s.must(err)
	return value
}

func seek(it *pebble.Iterator, key []byte) ([]byte, error) {
	if !it.SeekPrefixGE(key) {
		return nil, it.Error()
	}
	value, err := it.ValueAndErr()
	return bytes.Clone(value), err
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
	var layers [2]cursor // newest first
	layers[0].seek(s.active, from, to)
	if s.frozen != nil {
		layers[1].seek(s.frozen.layer, from, to)
	}
	stored := s.seekStored(from, to)
	defer s.release(stored)
	for {
		key, value, ok := s.least(&layers, stored)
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

// least returns the smallest key under the cursors, and its newest value.
func (s *Store) least(layers *[2]cursor, stored *pebble.Iterator) (key, value []byte, ok bool) {
	for i := range layers {
		if c := &layers[i]; c.valid && (!ok || bytes.Compare(c.key, key) < 0) {
			key, value, ok = c.key, c.value, true
		}
	}
	if stored != nil && stored.Valid() && (!ok || bytes.Compare(stored.Key()[1:], key) < 0) {
		value, err := stored.ValueAndErr()
		s.must(err)
		return stored.Key()[1:], value, true
	}
	return key, value, ok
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
