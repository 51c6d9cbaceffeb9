package read

import (
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/protocol/host"
)

// Settled calls then once this replica has all that a majority had of an address's mailbox and chain. Or it declines the call.
func (rs *Reads) Settled(s *host.Replica, caller host.Caller, name format.Address, then func()) {
	rs.lanes.Barrier(s, rs.orDecline(s, caller, func() {
		rs.chains.Barrier(s, name, rs.orDecline(s, caller, then))
	}))
}

// Fresh calls then, at a token's expense, once a chain is as fresh as a majority's.
func (rs *Reads) Fresh(s *host.Replica, caller host.Caller, token format.TokenID, name format.Address, then func()) {
	rs.chains.Barrier(s, name, rs.orDecline(s, caller, rs.metered(caller, token, then)))
}

// LastLook replies with a chain's standing. If its desk is leaving, this replica first gets every direct note that can have a receipt.
func (rs *Reads) LastLook(s *host.Replica, caller host.Caller, token format.TokenID, desk format.Address) {
	rs.Fresh(s, caller, token, desk, func() {
		standing := rs.chains.Standing(desk)
		reply := func() { rs.h.Reply(caller, standing) }
		if standing.Leaving == nil {
			reply()
			return
		}
		rs.lanes.LastBarrier(s, desk, rs.chains.Committed(desk), rs.orDecline(s, caller, reply))
	})
}
