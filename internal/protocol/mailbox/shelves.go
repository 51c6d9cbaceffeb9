package mailbox

import (
	"noterelay.example/noterelay/internal/protocol/host"
	"noterelay.example/noterelay/internal/protocol/kv"
)

const (
	shelfBlocks = 32
	shelfBytes  = shelfBlocks * 96
)

// A shelf is the records of some blocks in a row, as a cache keeps them. Those of fresh blocks may be out of date.
// Each row that is read asks for a record, and a map of single blocks would miss the processor's caches three times as often.
type shelf [shelfBlocks]blockRecord

// shelved returns the record of a block that is not fresh.
func (b *Boxes) shelved(number uint64) *blockRecord {
	s := b.shelves[number/shelfBlocks]
	if s == nil {
		s = b.loadShelf(number / shelfBlocks * shelfBlocks)
	}
	return &s[number%shelfBlocks]
}

func (b *Boxes) loadShelf(first uint64) *shelf {
	for other := range b.shelves { // which ones go makes no difference but to speed
		if len(b.shelves)*shelfBytes < b.limits.ShelvedBytes {
			break
		}
		delete(b.shelves, other)
	}
	s := new(shelf)
	b.h.Disk.Scan(blockKey(first), blockKey(first+shelfBlocks), func(key, value []byte) bool {
		host.MustDecode(value, &s[host.LastUint(key)-first])
		return true
	})
	for i := range uint64(shelfBlocks) {
		if k := b.blocks[first+i]; k != nil {
			s[i] = k.blockRecord
		}
	}
	b.shelves[first/shelfBlocks] = s
	return s
}

// shelve must follow each change to a block that is not fresh.
func (b *Boxes) shelve(k *block) {
	if s := b.shelves[k.number/shelfBlocks]; s != nil {
		s[k.number%shelfBlocks] = k.blockRecord
	}
}

// liveWord returns the word that has the bit of a filed run.
func (b *Boxes) liveWord(arrival uint64) *uint64 {
	return &b.shelved(arrival / kv.BlockSlots).live[arrival%kv.BlockSlots/64]
}

// lives is holds for a run that was filed.
func (b *Boxes) lives(arrival uint64) bool { return *b.liveWord(arrival)>>(arrival%64)&1 != 0 }

// liveRows drops the dead ones. No load in its second pass waits for another, so the cache misses overlap.
func (b *Boxes) liveRows(rows []row) []row {
	const together = 64
	live := rows[:0]
	for ; len(rows) > 0; rows = rows[min(together, len(rows)):] {
		var places [together]*uint64
		var words [together]uint64
		some := rows[:min(together, len(rows))]
		for i := range some {
			places[i] = b.liveWord(some[i].arrival)
		}
		for i := range some {
			words[i] = *places[i]
		}
		for i := range some {
			if words[i]>>(some[i].arrival%64)&1 != 0 {
				live = append(live, some[i])
			}
		}
	}
	return live
}
