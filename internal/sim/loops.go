package sim

import (
	"slices"

	"noterelay.example/noterelay/internal/format/wire"
)

// The loops of one process are Nodes that start, stop, crash and lose power together. Every other
// fault strikes one alone, so that they cover whatever a shared disk or a shared machine may do.

func (w *World) loopsOf(operator uint8) int {
	if int(operator) < len(w.Loops) {
		return max(w.Loops[operator], 1)
	}
	return 1
}

// number returns the number of the Node in some place among its operator's.
func (w *World) number(operator uint8, place int) uint32 {
	loops := w.loopsOf(operator)
	return wire.LoopNumber(uint32(place/loops), place%loops)
}

// Place returns which of its operator's Nodes has an id.
func (w *World) Place(id wire.NodeID) int {
	return int(wire.NodeOf(id.Index))*w.loopsOf(id.Operator) + wire.LoopOf(id.Index)
}

// Mates returns all the loops of the node's process, in order.
func (n *Node) Mates() []*Node {
	first, end := n.place-wire.LoopOf(n.ID.Index), (int(n.ID.Operator)+1)*n.w.Nodes
	return slices.Clip(n.w.nodes[first:min(first+n.w.loopsOf(n.ID.Operator), end)])
}
