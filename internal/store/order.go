package store

import (
	"bytes"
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
	l.entry(id).earlier, g.latest = g.latest, id
	g.unsorted++
	if g.unsorted >= maxUnsorted {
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
