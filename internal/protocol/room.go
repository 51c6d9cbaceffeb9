package protocol

// SetFree says how many bytes the disk has free. Call it whenever that has changed by a good part.
func (c *Core) SetFree(bytes uint64) { c.boxes.SetFree(bytes) }
