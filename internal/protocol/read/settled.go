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
