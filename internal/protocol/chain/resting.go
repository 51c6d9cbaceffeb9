package chain

import (
	"cmp"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/protocol/host"
)

const (
	restingParts = 16 // of a loop's memory, of which each shelf takes one
	mostMemory   = 2 << 30

	// The usual sizes of a wallet's.
	briefBytes  = 232
	recordBytes = 1000
)

// resting holds what the disk has of the chains that were here last. To read a record from the tables takes longer
// than all else that the loop does for a fetch or a write. Most of a record is its certificate's proof, which
// a fetch does not need. So four times as many chains have a brief, which is the rest.
type resting struct{ briefs, records *shelf }

func newResting(h *host.Host) resting {
	room := min(max(cmp.Or(h.OwnMemory, mostMemory/2), host.LeastMemory), mostMemory) / restingParts
	return resting{newShelf(room, briefBytes), newShelf(room, recordBytes)}
}

// keep adds what it lacks of a chain's stored state, and returns the brief.
func (r resting) keep(s state) (brief []byte) {
	if r.records.find(s.Tail.Partition) == nil {
		r.records.add(&s)
	}
	if brief := r.briefs.find(s.Tail.Partition); brief != nil {
		return brief
	}
	s.Certificate.Proof = nil
	return r.briefs.add(&s)
}

// forget must go with each change of a chain's record.
func (r resting) forget(name format.Address) {
	r.briefs.remove(name)
	r.records.remove(name)
}

// Purge forgets all.
func (r resting) Purge() {
	r.briefs.clear()
	r.records.clear()
}

// rest takes a chain out of memory, but for its record, which must be saved.
func (c *chain) rest() {
	c.raiseTop(c.name, &c.state)
	c.forget()
	if !c.shard.Erased() {
		c.resting.keep(c.state)
	}
}

// briefOf returns the brief of a chain that is not loaded, valid until the next call.
func (cs *Chains) briefOf(name format.Address) []byte {
	if brief := cs.resting.briefs.find(name); brief != nil {
		return brief
	}
	var s state
	cs.read(name, &s)
	if cs.h.ShardOf(name) == nil { // its record may be about to be erased
		return codec.Encode(&s)
	}
	return cs.resting.keep(s)
}
