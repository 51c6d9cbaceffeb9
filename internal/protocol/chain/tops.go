package chain

import (
	"encoding/binary"
	"math"

	"noterelay.example/noterelay/internal/format"
)

const topsPerShard = 1024

// tops bounds the ids that the chains on disk have consumed. Ids begin with their time, so a new note is
// nearly always above its mailbox's bound, and is then known to be unspent without reading the chain's record.
//
// Many chains share a bound, which only ever rises. One that is too high costs a read, and nothing else.
// A chain raises its bound when it leaves memory, and a start reads all the records, a few at a time.
type tops []*[topsPerShard]uint64 // by shard

func topOf(id format.NoteID) uint64 { return binary.BigEndian.Uint64(id[:]) }

// slotOf takes a part of the address that does not choose its shard.
func slotOf(name format.Address) uint16 { return binary.BigEndian.Uint16(name[16:]) % topsPerShard }

// raiseTop makes the bound cover a chain's record.
func (cs *Chains) raiseTop(name format.Address, s *state) {
	if s.committed() == 0 {
		return
	}
	top := topOf(s.Top)
	if s.Merged < s.committed() { // its record does not say what it consumed last
		top = math.MaxUint64
	}
	shard := &cs.tops[cs.h.Net.ShardOf(name)]
	if *shard == nil {
		*shard = new([topsPerShard]uint64)
	}
	(*shard)[slotOf(name)] = max((*shard)[slotOf(name)], top)
}

// aboveTop reports whether a chain that is not in memory has surely not consumed an id.
func (cs *Chains) aboveTop(name format.Address, id format.NoteID) bool {
	shard := cs.h.Net.ShardOf(name)
	bounds := cs.tops[shard]
	return cs.walk.Passed(shard) && (bounds == nil || topOf(id) > bounds[slotOf(name)])
}
