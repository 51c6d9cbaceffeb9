package read

import (
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/host"
)

// Kept replies with a page of the consumed notes that a chain keeps.
// This replica may have missed both the commits and their notes.
func (rs *Reads) Kept(s *host.Replica, caller host.Caller, token format.TokenID, name format.Address, custody format.Custody, m *wire.ReadKept) {
	build := func() {
		if problem := rs.chains.DeclinesOwner(s, name, &custody, token); problem != nil {
			rs.h.ReplyNow(caller, problem)
			return
		}
		if head := rs.chains.Committed(name); m.From.Number > head+1 {
			rs.h.ReplyNow(caller, wire.Problemf(wire.Invalid, "the chain ends at transition %d, before %d", head, m.From.Number))
			return
		}
		page, cost := rs.chains.KeptPage(s, name, m.From)
		rs.built += cost
		rs.h.Reply(caller, page)
	}
	rs.chains.Barrier(s, name, rs.orDecline(s, caller, func() {
		rs.lanes.Barrier(s, rs.orDecline(s, caller, func() { rs.inTurn(s, caller, token, build) }))
	}))
}
