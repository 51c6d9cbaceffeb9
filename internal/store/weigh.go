package store

import (
	"bytes"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// weighedKeys is how many keys of a prefix are read. The others are taken to be like them.
const weighedKeys = 64

// Weigh visits each prefix of that length in the tables, with about how many bytes its keys take there.
// Its time follows the number of prefixes, and not of keys. Any goroutine may call it.
func (s *Store) Weigh(length int, visit func(prefix []byte, bytes uint64)) error {
	s.scrubs.RLock()
	defer s.scrubs.RUnlock()
	if s.running.Err() != nil {
		return errClosed
	}
	it, err := s.tables.db.NewIter(&pebble.IterOptions{LowerBound: []byte{dataPrefix}, UpperBound: []byte{dataPrefix + 1}})
	if err != nil {
		return err
	}
	for it.First(); err == nil && it.Valid(); {
		if len(it.Key()) <= length {
			it.Next()
			continue
		}
		prefix := slices.Clone(it.Key()[:1+length])
		var weight uint64
		weight, err = s.weighPrefix(it, prefix)
		visit(prefix[1:], weight)
	}
	return errors.Join(err, it.Close())
}

// weighPrefix leaves the iterator past the prefix.
func (s *Store) weighPrefix(it *pebble.Iterator, prefix []byte) (uint64, error) {
	within := func() bool { return it.Valid() && bytes.HasPrefix(it.Key(), prefix) }
	var inline, bodies uint64
	var last []byte
	for read := 0; read < weighedKeys && within(); read++ {
		b, _ := bodyAt(it.Value(), s.log.salt)
		inline, bodies = inline+uint64(unshared(last, it.Key())+len(it.Value())), bodies+uint64(b.size)
		last = append(last[:0], it.Key()...)
		it.Next()
	}
	if !within() {
		return inline + bodies, nil
	}
	end := append(slices.Clone(prefix), bytes.Repeat([]byte{0xff}, 256)...) // no key is that long
	it.SeekGE(end)
	all, err := s.tables.db.EstimateDiskUsage(prefix, end)
	return uint64(float64(all) / float64(inline) * float64(inline+bodies)), err
}

// unshared is about what a table takes for a key after another, since it leaves out the bytes that both begin with.
func unshared(last, key []byte) int {
	const overhead = 6
	shared := 0
	for shared < min(len(last), len(key)) && last[shared] == key[shared] {
		shared++
	}
	return len(key) - shared + overhead
}
