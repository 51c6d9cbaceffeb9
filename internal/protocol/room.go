package protocol

import "noterelay.example/noterelay/internal/protocol/lane"

// SetFree says how many bytes the disk has free. Call it whenever that has changed by a good part, and often while the disk is low.
func (c *Core) SetFree(bytes uint64) {
	c.boxes.SetFree(bytes)
	c.boxes.Reclaim(c.lanes.Space != lane.Roomy)
}
