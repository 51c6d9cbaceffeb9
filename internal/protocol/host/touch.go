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
