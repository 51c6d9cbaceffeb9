package protocol

// InTouch counts the other operators of which some node has lately shown that it hears this one.
func (c *Core) InTouch() int { return c.h.InTouch() }
