package chain

import (
	"encoding/binary"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/protocol/host"
)

// A wallet shows that it is in use by beginning a side chain, which full disks turn down. A teller must not then take
// the wallet for lost, so the node remembers when it did that. Keys are free, so chains share a few records.

const (
	turnedDownSlots = 4096
	turnedDownGrain = 1000 // milliseconds, so that a flood of tries makes few writes
)

func turnedDownKey(name format.Address) host.Key {
	return host.TurnedDownKey(binary.BigEndian.Uint64(name[len(name)-8:]) % turnedDownSlots)
}

// TurnedDown returns a network time after which this node has not refused to begin a chain for want of room, or 0.
func (cs *Chains) TurnedDown(name format.Address) uint64 {
	var at host.Count
	cs.h.Disk.Load(turnedDownKey(name), &at)
	return uint64(at)
}

// noteTurnedDown follows such a refusal. It does not count if other operators have room.
func (c *chain) noteTurnedDown(q *call) {
	if !q.isControl() || q.t.Number != 1 || c.lanes.Spared(c.shard) {
		return
	}
	if now, _ := c.h.NetworkTime(); now > c.TurnedDown(c.name) {
		c.h.Disk.Save(turnedDownKey(c.name), new(host.Count(now+turnedDownGrain)))
	}
}
