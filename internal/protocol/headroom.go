package protocol

import "math"

// Headroom is about how many more bytes of writes the node can take before it is Busy.
func (c *Core) Headroom() int {
	switch {
	case c.Busy():
		return 0
	case c.h.Lagging(): // it declines them all, and does so at once
		return math.MaxInt
	}
	return max(c.h.Headroom(), 1)
}
