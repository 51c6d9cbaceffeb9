package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"sync"
)

const maxUnsorted = 512 // in a group, so that no scan has much to sort

// order splits a layer's keys into groups by their first three bytes: a table and a shard.
// Groups are allocated together, by the first two, so that the collector has few objects to visit.
type order struct {
	blocks [256][]*block // by the first byte and the second
}

type block [256]group

type group struct {
	mu     sync.Mutex // the owner and the checkpointer may both sort a frozen layer
	ids    []entryID
	sorted int // how many of them, from the first
}

func groupOf(key []byte) uint32 {
	if len(key) >= 3 {
		return uint32(key[0])<<16 | uint32(key[1])<<8 | uint32(key[2])
	}
	var b [3]byte
	copy(b[:], key)
	return uint32(b[0])<<16 | uint32(b[1])<<8 | uint32(b[2])
}

// group returns nil if no key has made room for that group.
func (o *order) group(number uint32) *group {
	if blocks, at := o.blocks[number>>16], int(uint8(number>>8)); at < len(blocks) && blocks[at] != nil {
		return &blocks[at][uint8(number)]
	}
	return nil
}

func (o *order) makeRoom(number uint32) *group {
	blocks, at := &o.blocks[number>>16], int(uint8(number>>8))
	*blocks = append(*blocks, make([]*block, max(at+1-len(*blocks), 0))...)
	(*blocks)[at] = new(block)
	return o.group(number)
}

func (l *layer) enlist(id entryID, key []byte) {
	g := l.group(groupOf(key))
	if g == nil {
		g = l.makeRoom(groupOf(key))
	}
	g.ids = append(g.ids, id)
	if len(g.ids)-g.sorted >= maxUnsorted {
		l.sort(g)
	}
}

// A sortItem has the start of an entry's key as a number, which decides most comparisons.
type sortItem struct {
	start uint64
	key   span
	id    entryID
}

// sort returns a group's entries in the order of their keys.
func (l *layer) sort(g *group) []entryID {
	g.mu.Lock()
	defer g.mu.Unlock()
	old := g.sorted
	if old == len(g.ids) {
		return g.ids
	}
	// Each of these passes misses the cache at every step, but no step waits for the one before.
	added := make([]sortItem, len(g.ids)-old)
	for i, id := range g.ids[old:] {
		added[i] = sortItem{key: l.entry(id).key, id: id}
	}
	for i := range added {
		added[i].start = startOf(l.bytes(added[i].key))
	}
	slices.SortFunc(added, func(a, b sortItem) int {
		if a.start != b.start {
			return cmp.Compare(a.start, b.start)
		}
		return bytes.Compare(l.bytes(a.key), l.bytes(b.key))
	})

	// Merge from the back, where most new keys belong.
	for i, item := range slices.Backward(added) {
		at, key := old, l.bytes(item.key)
		if old > 0 && bytes.Compare(l.keyOf(g.ids[old-1]), key) > 0 {
			at = l.position(g.ids[:old], key)
		}
		copy(g.ids[at+i+1:], g.ids[at:old])
		g.ids[at+i], old = item.id, at
	}
	g.sorted = len(g.ids)
	return g.ids
}

// startOf returns a key's first eight bytes, and zeros for those that it lacks.
func startOf(key []byte) uint64 {
	if len(key) < 8 {
		key = append(slices.Clone(key), make([]byte, 8)...)
	}
	return binary.BigEndian.Uint64(key)
}

// position counts the sorted entries whose keys are below key.
func (l *layer) position(sorted []entryID, key []byte) int {
	at, _ := slices.BinarySearchFunc(sorted, key, func(id entryID, key []byte) int { return bytes.Compare(l.keyOf(id), key) })
	return at
}

// A cursor walks a layer's entries in a range. The zero cursor is at its end.
type cursor struct {
	key, value []byte
	kind       byte
	valid      bool

	layer *layer
	to    []byte
	group uint32 // the first that is yet to come
	rest  []entryID
}

// seek starts at the first key in [from, to). A nil to is no limit.
func (c *cursor) seek(l *layer, from, to []byte) {
	*c = cursor{layer: l, to: to, group: groupOf(from) + 1}
	if g := l.group(groupOf(from)); g != nil {
		c.rest = l.sort(g)
		c.rest = c.rest[l.position(c.rest, from):]
	}
	c.next()
}

func (c *cursor) next() {
	for c.valid = false; !c.valid && (len(c.rest) > 0 || c.nextGroup()); c.rest = c.rest[1:] {
		e := c.layer.entry(c.rest[0])
		c.key = c.layer.bytes(e.key)
		if c.to != nil && bytes.Compare(c.key, c.to) >= 0 {
			return
		}
		c.value, c.kind, c.valid = c.layer.valueOf(e), e.kind, e.kind != kindNone
	}
}

func (c *cursor) nextGroup() bool {
	last := uint32(1<<24 - 1)
	if c.to != nil {
		last = groupOf(c.to)
	}
	for ; len(c.rest) == 0 && c.group <= last; c.group++ {
		if g := c.layer.group(c.group); g != nil {
			c.rest = c.layer.sort(g)
		} else {
			c.group |= 0xff // the rest of its block
		}
	}
	return len(c.rest) > 0
}
