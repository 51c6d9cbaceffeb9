// Package disk is a simulated node's storage: what the process sees, and what a crash would leave.
package disk

import (
	"bytes"
	"fmt"
	"slices"

	"noterelay.example/noterelay/internal/protocol/kv"
)

type pair struct{ key, value []byte }

// An Image is an ordered map. It implements kv.Map, and panics if a caller breaks that contract.
type Image struct {
	pairs    []pair
	scanning int
	segments segments
}

func (m *Image) find(key []byte) (int, bool) {
	return slices.BinarySearchFunc(m.pairs, key, func(p pair, key []byte) int { return bytes.Compare(p.key, key) })
}

// Get implements kv.Map.
func (m *Image) Get(key []byte) []byte {
	if i, found := m.find(key); found {
		return m.pairs[i].value
	}
	return nil
}

// Scan implements kv.Map.
func (m *Image) Scan(from, to []byte, visit func(key, value []byte) bool) {
	m.scanning++
	for i, _ := m.find(from); i < len(m.pairs) && bytes.Compare(m.pairs[i].key, to) < 0; i++ {
		if !visit(m.pairs[i].key, m.pairs[i].value) {
			break
		}
	}
	m.scanning--
}

// Put implements kv.Map.
func (m *Image) Put(key, value []byte) { m.set(slices.Clone(key), slices.Clone(value)) }

// Insert implements kv.Map.
func (m *Image) Insert(key, value []byte) { m.Put(key, value) }

// InsertLent implements kv.Map.
func (m *Image) InsertLent(key []byte, _ int, value kv.Encoder) { m.Insert(key, value(nil)) }

// Add implements kv.Map.
func (m *Image) Add(key, tally []byte) { m.Put(key, kv.Sum(nil, m.Get(key), tally)) }

// Delete implements kv.Map.
func (m *Image) Delete(key []byte) { m.set(key, nil) }

// set keeps key. A nil value deletes it.
func (m *Image) set(key, value []byte) (old []byte) {
	if m.scanning > 0 {
		panic(fmt.Sprintf("a write to %q during a scan", key))
	}
	i, found := m.find(key)
	if found {
		old = m.pairs[i].value
	}
	switch {
	case found && value == nil:
		m.pairs = slices.Delete(m.pairs, i, i+1)
	case found:
		m.pairs[i].value = value
	case value != nil:
		m.pairs = slices.Insert(m.pairs, i, pair{key, value})
	}
	return old
}

// Clone returns a copy.
func (m *Image) Clone() *Image {
	return &Image{pairs: slices.Clone(m.pairs), segments: m.segments.clone()}
}

// Segments implements kv.Map.
func (m *Image) Segments() kv.Segments { return &m.segments }

// A Write changes one key. A nil value is an absent one.
type Write struct{ Key, Old, New []byte }

// A Disk is the kv.Map of a node. Writes gather in a round, which becomes durable whole or not at all.
type Disk struct {
	// Durable is what a crash would leave.
	Durable Image
	// Read counts the bytes of the values that were got or scanned.
	Read int
	// Records counts the reads of segments.
	Records int

	live         Image
	open, closed []Write
	lent         map[string]kv.Encoder
}

// Get implements kv.Map.
func (d *Disk) Get(key []byte) []byte {
	value := d.live.Get(key)
	d.Read += len(value)
	return value
}

// Scan implements kv.Map.
func (d *Disk) Scan(from, to []byte, visit func(key, value []byte) bool) {
	d.live.Scan(from, to, func(key, value []byte) bool {
		d.Read += len(value)
		return visit(key, value)
	})
}

// Segments implements kv.Map. They are no part of a round, so a crash leaves them as they are.
func (d *Disk) Segments() kv.Segments { return countedSegments{&d.Durable.segments, &d.Records} }

// countedSegments counts a node's reads, and not those of whoever judges its disk.
type countedSegments struct {
	*segments
	records *int
}

func (g countedSegments) Read(at kv.Place, slot int, last kv.Part) kv.Record {
	*g.records++
	return g.segments.Read(at, slot, last)
}

func (g countedSegments) Peek(at kv.Place, slot int) (kv.Record, bool) {
	*g.records++
	return g.segments.Peek(at, slot)
}

// BindWhile says when the segments report the disk as bound, until the next Reset.
func (d *Disk) BindWhile(bound func() bool) { d.Durable.segments.bound = bound }

// Put implements kv.Map.
func (d *Disk) Put(key, value []byte) {
	if len(value) == 0 {
		panic(fmt.Sprintf("an empty value for %q", key))
	}
	d.write(key, value)
}

// Insert implements kv.Map.
func (d *Disk) Insert(key, value []byte) {
	if d.Get(key) != nil {
		panic(fmt.Sprintf("an Insert of %q, which is there", key))
	}
	d.Put(key, value)
}

// InsertLent implements kv.Map.
func (d *Disk) InsertLent(key []byte, _ int, value kv.Encoder) {
	d.Insert(key, value(nil))
	if d.lent == nil {
		d.lent = map[string]kv.Encoder{}
	}
	d.lent[string(key)] = value
}

// Add implements kv.Map.
func (d *Disk) Add(key, tally []byte) { d.Put(key, kv.Sum(nil, d.Get(key), tally)) }

// Delete implements kv.Map.
func (d *Disk) Delete(key []byte) { d.write(key, nil) }

func (d *Disk) write(key, value []byte) {
	if lent := d.lent[string(key)]; lent != nil && !bytes.Equal(lent(nil), d.Get(key)) {
		panic(fmt.Sprintf("the value that was lent for %q has changed", key))
	}
	delete(d.lent, string(key))
	key, value = slices.Clone(key), slices.Clone(value)
	d.open = append(d.open, Write{key, d.live.set(key, value), value})
}

// Close ends a round. Later writes belong to the next.
func (d *Disk) Close() { d.closed, d.open = append(d.closed, d.open...), nil }

// Sync makes the closed rounds durable, and returns their writes.
func (d *Disk) Sync() []Write {
	writes := d.closed
	for _, w := range writes {
		d.Durable.set(w.Key, w.New)
	}
	d.closed = nil
	return writes
}

// Reset forgets all that is not durable, and then replaces the rest by a copy of image.
func (d *Disk) Reset(image *Image) { *d = Disk{Durable: *image.Clone(), live: *image.Clone()} }
