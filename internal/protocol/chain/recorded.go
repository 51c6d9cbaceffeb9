package chain

import (
	"encoding/binary"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/protocol/host"
)

// Most wallets that are polled or paid have no chain, and finding that out from the disk is slow. So each
// chain that has a record sets a bit of its shard's. Chains share bits, which costs a read and nothing else.
type recordedBits [1 << 12]byte

// bitOf takes a part of the address that chooses neither its shard nor its bound.
func bitOf(name format.Address) (index int, mask byte) {
	bit := int(binary.BigEndian.Uint16(name[18:]))
	return bit / 8 % len(recordedBits{}), 1 << (bit % 8)
}

// markRecorded goes with each record that is saved, or that a start finds.
func (cs *Chains) markRecorded(name format.Address) {
	bits := &cs.recorded[cs.h.Net.ShardOf(name)]
	if *bits == nil {
		*bits = new(recordedBits)
	}
	index, mask := bitOf(name)
	(*bits)[index] |= mask
}

// record returns a chain's record on disk, or nil.
func (cs *Chains) record(name format.Address) []byte {
	shard := cs.h.Net.ShardOf(name)
	index, mask := bitOf(name)
	if bits := cs.recorded[shard]; cs.walk.Passed(shard) && (bits == nil || bits[index]&mask == 0) {
		return nil
	}
	return cs.h.Disk.Get(cs.key(host.TableChain, name))
}

// walkStep is how many records a start reads at a time.
const walkStep = 64

// Resume begins to learn what memory keeps of the records on disk, and tells OnClosed of each closed chain.
func (cs *Chains) Resume() {
	cs.resumeClosed()
	cs.walk = host.Walk{Host: cs.h, Table: host.TableChain, Step: walkStep, Visit: func(name format.Address, value []byte) {
		var s state
		host.MustDecode(value, &s)
		cs.markRecorded(name)
		if cs.loaded[name] == nil {
			cs.raiseTop(name, &s)
		}
		if s.Claim == format.Closing { // format 2 had no list of those
			cs.h.After(0, func() { cs.listIfClosed(name, cs.Summary(name).Claim) })
		}
	}}
	cs.walk.Start()
}
