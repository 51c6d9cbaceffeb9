package store

import (
	"bytes"
	"slices"
	"sync"

	"github.com/tidwall/btree"
)

const maxUnsorted = 512 // in a group, so that no scan has much to sort

// order splits a layer's keys into groups by their first three bytes: a table and a shard.
type order struct {
	groups  map[uint32]*group
	numbers btree.Set[uint32]
}

type group struct {
	mu       sync.Mutex // the owner and the checkpointer may both sort a frozen layer
	sorted   []entryID
	latest   entryID // of the rest
	unsorted int
}

func groupOf(key []byte) uint32 {
	var b [3]byte
	copy(b[:], key)
	return uint32(b[0])<<16 | uint32(b[1])<<8 | uint32(b[2])
}

func (l *layer) enlist(id entryID, key []byte) {
	number := groupOf(key)
	g := l.groups[number]
	if g == nil {
		if g = new(group); l.groups == nil {
			l.groups = map[uint32]*group{}
		}
		l.groups[number] = g
		l.numbers.Insert(number)
	}
	l.entry(id).earlier, g.latest = g.latest, id
	if g.unsorted++; g.unsorted >= maxUnsorted {
		l.sort(g)
	}
}

// sort returns a group's entries in the order of their keys.
func (l *layer) sort(g *group) []entryID {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.unsorted == 0 {
		return g.sorted
	}
	added := make([]entryID, g.unsorted)
	for ; g.latest != 0; g.latest = l.entry(g.latest).earlier {
		g.unsorted--
		added[g.unsorted] = g.latest
	}
	slices.SortFunc(added, func(a, b entryID) int { return bytes.Compare(l.keyOf(a), l.keyOf(b)) })

	// Merge from the back, where most new keys belong.
	old := len(g.sorted)
	g.sorted = append(g.sorted, added...)
	for i, id := range slices.Backward(added) {
		at := old
		if old > 0 && bytes.Compare(l.keyOf(g.sorted[old-1]), l.keyOf(id)) > 0 {
			at = l.position(g.sorted[:old], l.keyOf(id))
		}
		copy(g.sorted[at+i+1:], g.sorted[at:old])
		g.sorted[at+i], old = id, at
	}
	return g.sorted
}

// position counts the sorted entries whose keys are below key.
func (l *layer) position(sorted []entryID, key []byte) int {
	at, _ := slices.BinarySearchFunc(sorted, key, func(id entryID, key []byte) int { return bytes.Compare(l.keyOf(id), key) })
	return at
}

// A cursor walks a layer's entries in a range. The zero cursor is at its end.
type cursor struct {
	key, value []byte
	valid      bool

	layer *layer
	to    []byte
	group uint32 // the first that is yet to come
	rest  []entryID
}

// seek starts at the first key in [from, to). A nil to is no limit.
func (c *cursor) seek(l *layer, from, to []byte) {
	*c = cursor{layer: l, to: to, group: groupOf(from) + 1}
	if g := l.groups[groupOf(from)]; g != nil {
		c.rest = l.sort(g)
		c.rest = c.rest[l.position(c.rest, from):]
	}
	c.next()
}

func (c *cursor) next() {
	for c.valid = false; !c.valid && (len(c.rest) > 0 || c.nextGroup()); c.rest = c.rest[1:] {
		e := c.layer.entry(c.rest[0])
		if c.key = c.layer.bytes(e.key); c.to != nil && bytes.Compare(c.key, c.to) >= 0 {
			return
		}
		c.value, c.valid = c.layer.valueOf(e), e.kind != kindNone
	}
}

func (c *cursor) nextGroup() (found bool) {
	if c.to != nil && c.group > groupOf(c.to) {
		return false
	}
	c.layer.numbers.Ascend(c.group, func(number uint32) bool {
		c.rest, c.group, found = c.layer.sort(c.layer.groups[number]), number+1, true
		return false
	})
	return found
}
