package host

// InTouch counts the other operators of which some node is alive.
func (h *Host) InTouch() int { return h.operatorsWith(h.alive).Len() }
