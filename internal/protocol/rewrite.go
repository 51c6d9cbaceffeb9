package protocol

import "noterelay.example/noterelay/internal/format"

// OnRewrite sets what is told of the notes that this node writes to a lane again, although nobody has sent them again.
func (c *Core) OnRewrite(hook func([]format.Note)) { c.lanes.OnRewrite = hook }
