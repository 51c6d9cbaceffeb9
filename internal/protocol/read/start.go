package read

import (
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/host"
)

// standingWithStart replies with a standing that also says how a member's chain began. That may take a read of the archive.
func (rs *Reads) standingWithStart(s *host.Replica, caller host.Caller, token format.TokenID, chain format.Address) {
	standing := rs.chains.Standing(chain)
	if standing.Account == (format.Hash{}) {
		rs.h.Reply(caller, standing)
		return
	}
	rs.history(s, caller, token, &wire.ReadChain{Partition: chain, From: 1, Changes: true}, func(caller host.Caller, page codec.Value) {
		first, _, _ := format.SplitChange(page.(*wire.History).Changes[0]) // the first release allowed any bytes
		standing.Young = first.Young
		rs.h.Reply(caller, standing)
	})
}
