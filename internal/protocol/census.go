package protocol

import (
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/protocol/mailbox"
)

// depthBytes is how much of the mailboxes one call of Depths may read.
const depthBytes = 1 << 20

// Count takes one short step of a search for the fullest mailboxes, and reports whether it passed the last.
func (c *Core) Count(census *mailbox.Census) bool { return c.boxes.Count(census) }

// Depths counts the notes that wait in these mailboxes at this node.
//
// A note that was sent through several operators is stored once for each, and only its id tells
// the copies apart. Reading the ids is too slow for deep mailboxes, so there every copy counts.
func (c *Core) Depths(mailboxes []format.Address) []mailbox.Depth {
	depths, room := make([]mailbox.Depth, len(mailboxes)), uint64(depthBytes)
	for i, address := range mailboxes {
		usage := c.boxes.Usage(address)
		depths[i] = mailbox.Depth{Mailbox: address, Notes: usage.Notes}
		if usage.Notes < 2 || usage.Bytes > room {
			continue
		}
		room -= usage.Bytes
		ids := map[format.NoteID]bool{}
		c.boxes.Scan(address, usage.Front, usage.End, func(run *mailbox.Stored) bool {
			for _, note := range run.Notes {
				ids[note.ID] = true
			}
			return true
		})
		depths[i].Notes = uint64(len(ids))
	}
	return depths
}
