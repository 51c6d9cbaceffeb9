package protocol

import (
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/outlook"
	"noterelay.example/noterelay/internal/protocol/lane"
	"noterelay.example/noterelay/internal/protocol/mailbox"
)

// How much of the mailboxes one call of Depths may read, which is under a millisecond of the loop.
const (
	depthBytes = 4 << 20
	depthNotes = 512
	depthRuns  = 1024
)

// Stance says what this node can count on for a write now.
func (c *Core) Stance() *wire.Stance {
	stance := c.h.Stance()
	votes := stance.From(int(c.h.Self.Operator)).Votes
	if c.lanes.Space == lane.Roomy {
		stance.Admits = votes
	}
	if c.h.Stopping || !c.Level() || !c.catchUp.Checked() {
		stance.Shaky = votes
	} else if !c.HasAll() { // where it is still cut off, it is not catching up
		stance.Shaky = outlook.Of(c.h.Net, stance).Majority
	}
	if c.access.Unsure() && c.Writable().Len() > 0 { // it still votes for the others' writes, but their votes are of no use to it
		for operator := range c.h.Operators() {
			if c.h.Others(operator) {
				stance.Support[operator] = wire.Support{}
			}
		}
	}
	return stance
}

// HasAll is Level, but false for a node that had no majority to ask what it missed, or has lost touch with one since it asked.
func (c *Core) HasAll() bool { return c.Level() && c.catchUp.Rechecked() }

// Uncompared returns the shards in which the node may lack what was saved before a question, asked so long ago, though Stance does not call them shaky.
// It has them compared with a majority, so ask again.
func (c *Core) Uncompared(ago time.Duration) wire.ShardSet {
	if !c.HasAll() {
		return nil
	}
	return c.catchUp.Uncompared(ago).Intersection(c.Writable())
}

// Advancing reports whether that comparison is getting on.
func (c *Core) Advancing(ago time.Duration) bool { return c.catchUp.Advancing(ago) }

// Writable returns the shards in which this node has a majority now.
func (c *Core) Writable() wire.ShardSet { return outlook.Of(c.h.Net, c.h.Stance()).Majority }

// LiveLanes counts the lanes that are in memory.
func (c *Core) LiveLanes() int { return c.lanes.Live() }

// WaitingBytes returns about how many bytes of notes wait in each shard.
func (c *Core) WaitingBytes() []uint64 { return c.boxes.WaitingBytes() }

// Count takes one short step of a search for the fullest mailboxes, and reports whether it passed the last.
func (c *Core) Count(census *mailbox.Census) bool { return c.boxes.Count(census) }

// TellerWaits tells of the network file's tellers, in the shards where this node votes.
func (c *Core) TellerWaits() (waits wire.TellerWaits) {
	for _, teller := range c.tellers {
		if c.h.Shard(c.h.Net.ShardOf(teller)).Current() {
			waits = append(waits, wire.TellerWait{Teller: teller, Millis: uint64(c.boxes.Waited(teller).Milliseconds())})
		}
	}
	return waits
}

// Depths counts the notes that wait in these mailboxes at this node.
//
// A note that was sent through several operators is stored once for each, and only its id tells
// the copies apart. Reading the ids is too slow for deep mailboxes, so there every copy counts, and the Depth says so.
func (c *Core) Depths(mailboxes []format.Address) []mailbox.Depth {
	depths := make([]mailbox.Depth, len(mailboxes))
	room := mailbox.Usage{Notes: depthNotes, Bytes: depthBytes}
	runs := 0
	for i, address := range mailboxes {
		usage := c.boxes.Waiting(address)
		depths[i] = mailbox.Depth{Mailbox: address, Notes: usage.Notes}
		if usage.Notes < 2 {
			continue
		}
		if usage.Notes > room.Notes || usage.Bytes > room.Bytes {
			depths[i].Copies = true
			continue
		}
		room.Notes -= usage.Notes
		room.Bytes -= usage.Bytes
		ids := map[format.NoteID]bool{}
		c.boxes.Scan(address, usage.Front, usage.End, func(run *mailbox.Stored) bool {
			for _, note := range run.Notes {
				ids[note.ID] = true
			}
			runs++
			return runs <= depthRuns
		})
		if runs > depthRuns {
			depths[i].Copies = true
		} else {
			depths[i].Notes = uint64(len(ids))
		}
	}
	return depths
}
