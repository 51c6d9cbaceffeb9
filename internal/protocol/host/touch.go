package host

import "slices"

// InTouch counts the other operators of which some node is alive.
func (h *Host) InTouch() (operators int) {
	for operator := range h.Operators() {
		if h.Others(operator) && slices.ContainsFunc(h.peers[operator], h.alive) {
			operators++
		}
	}
	return operators
}

// Linked reports whether some node of an operator has answered on a connection that still stands.
func (h *Host) Linked(operator uint8) bool {
	return slices.ContainsFunc(h.peers[operator], func(p *peer) bool { return p.connected })
}
