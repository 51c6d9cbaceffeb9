package store

import "hash/maphash"

const firstSlots = 1 << 8

var hashSeed = maphash.MakeSeed()

// An index finds a layer's entries by the hash of their keys. A search is bound by
// cache misses, and one flat table makes fewer than Go's map does.
type index struct {
	slots []slot // at most half in use, so that a search ends soon
	used  int
}

// A slot is free if its id is 0.
type slot struct {
	hash uint32
	id   entryID
}

func hashOf(key []byte) uint32 { return uint32(maphash.Bytes(hashSeed, key)) }

// candidates visits the entries whose keys have this hash.
func (x *index) candidates(hash uint32, visit func(entryID) bool) {
	for at := x.home(hash); x.used > 0 && x.slots[at].id != 0; at = x.after(at) {
		if s := x.slots[at]; s.hash == hash && !visit(s.id) {
			return
		}
	}
}

// home rises with the hash, so that growing reads and writes in order.
func (x *index) home(hash uint32) int { return int(uint64(hash) * uint64(len(x.slots)) >> 32) }

func (x *index) after(at int) int { return (at + 1) & (len(x.slots) - 1) }

func (x *index) add(s slot) {
	x.used++
	if 2*x.used > len(x.slots) {
		old := x.slots
		x.slots = make([]slot, max(2*len(old), firstSlots))
		for _, s := range old {
			if s.id != 0 {
				x.place(s)
			}
		}
	}
	x.place(s)
}

func (x *index) place(s slot) {
	at := x.home(s.hash)
	for x.slots[at].id != 0 {
		at = x.after(at)
	}
	x.slots[at] = s
}
