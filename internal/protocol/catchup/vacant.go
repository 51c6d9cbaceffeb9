package catchup

import (
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
)

// Vacant reports whether these nodes of this operator have all said that they do not vote in a shard, since
// this node's replica heard of the operator's newest epoch. It asks those that have yet to.
func (u *CatchUp) Vacant(id format.Shard, siblings []uint32) bool {
	r := u.of(u.h.Shard(id))
	if newest := r.Epochs()[u.h.Self.Operator]; r.outrankedBy != newest {
		r.outrankedBy, r.outrankedAt = newest, max(u.h.Now, 1)
	}
	vacant := true
	for _, index := range siblings {
		node := wire.NodeID{Operator: u.h.Self.Operator, Index: index}
		if !u.h.Received(node, r.outrankedAt) || u.h.Votes(node, id) {
			vacant = false
		}
	}
	return vacant
}
