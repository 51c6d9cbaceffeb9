package chain

import (
	"encoding/binary"
	"math"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/protocol/host"
)

const (
	topsPerShard = 1024
	readTopsStep = 64 // records
)

// tops bounds the ids that the chains on disk have consumed. Ids begin with their time, so a new note is
// nearly always above its mailbox's bound, and is then known to be unspent without reading the chain's record.
//
// Many chains share a bound, which only ever rises. One that is too high costs a read, and nothing else.
// A chain raises its bound when it leaves memory, and a start reads all the records, a few at a time.
type tops struct {
	shards [][]uint64
	walk   host.Walk
}

func topOf(id format.NoteID) uint64 { return binary.BigEndian.Uint64(id[:]) }

// bound returns an id that none consumed up to Merged is above. A skip leaves those below the horizon unknown.
func (s *state) bound() format.NoteID {
	if first := s.horizon().FirstID(); first.Compare(s.Top) > 0 {
		return first
	}
	return s.Top
}

// covers reports whether an id is within the bound.
func (s *state) covers(id format.NoteID) bool { return id.Compare(s.bound()) <= 0 }

// slotOf takes a part of the address that does not choose its shard.
func slotOf(name format.Address, bounds []uint64) *uint64 {
	return &bounds[int(binary.BigEndian.Uint16(name[16:]))%len(bounds)]
}

// raiseTop makes the bound cover a chain's record.
func (cs *Chains) raiseTop(name format.Address, s *state) {
	if s.committed() == 0 {
		return
	}
	top := topOf(s.bound())
	if s.Merged < s.committed() { // its record does not say what it consumed last
		top = math.MaxUint64
	}
	shard := &cs.tops.shards[cs.h.Net.ShardOf(name)]
	if *shard == nil {
		*shard = make([]uint64, cs.h.Scale(topsPerShard))
	}
	bound := slotOf(name, *shard)
	*bound = max(*bound, top)
}

// aboveTop reports whether a chain that is not in memory has surely not consumed an id.
func (cs *Chains) aboveTop(name format.Address, id format.NoteID) bool {
	shard := cs.h.Net.ShardOf(name)
	bounds := cs.tops.shards[shard]
	return cs.tops.walk.Passed(shard) && (bounds == nil || topOf(id) > *slotOf(name, bounds))
}

// readTops begins to raise the bounds for the records that a start finds.
func (cs *Chains) readTops() {
	cs.tops.shards = make([][]uint64, cs.h.Net.Shards)
	cs.tops.walk = host.Walk{Host: cs.h, Table: host.TableChain, Step: readTopsStep, Visit: func(name format.Address, value []byte) {
		var s state
		host.MustDecode(value, &s)
		if cs.loaded[name] == nil {
			cs.raiseTop(name, &s)
			if shard := cs.h.ShardOf(name); shard != nil {
				cs.resting.keep(s)
			}
		}
		cs.listIfDue(name, &s)
		if s.Claim == format.Closing { // format 2 had no list of those
			cs.h.After(0, func() {
				if cs.h.ShardOf(name) != nil { // the shard may have moved away
					cs.listIfClosed(name, cs.Summary(name).Claim)
				}
			})
		}
	}}
	cs.tops.walk.Start()
}
