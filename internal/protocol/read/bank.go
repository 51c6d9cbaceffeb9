package read

import (
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/host"
)

// StandingWithBank replies with a member's standing, and whether a payee is one of its account's banks.
// A wallet may not read the roster, and must cash out from the treasury that the bank serves.
func (rs *Reads) StandingWithBank(s *host.Replica, caller host.Caller, token format.TokenID, member, payee format.Address) {
	rs.chains.Barrier(s, member, rs.orDecline(s, caller, rs.metered(caller, token, func() {
		standing, account := rs.chains.Standing(member), rs.chains.Account(s, member)
		if account == nil {
			rs.h.Reply(caller, standing)
			return
		}
		rs.latest(account.ID(rs.h.Net), func(answer *wire.Roster) {
			if answer.Problem != nil {
				rs.h.ReplyNow(caller, answer.Problem)
				return
			}
			latest := account.Newer(answer.Account)
			standing.Bank, standing.WasBank = latest.IsBank(payee), latest.IsFormerBank(payee)
			rs.h.Reply(caller, standing)
		})
	})))
}

// StandingWithRole replies with a chain's standing, and whether it is a teller's. A member keeps its role, so only a chain that seems to be none needs a barrier.
func (rs *Reads) StandingWithRole(s *host.Replica, caller host.Caller, token format.TokenID, name format.Address) {
	reply := func() {
		standing := rs.chains.Standing(name)
		standing.Teller = standing.Account != format.Hash{} && rs.chains.Account(s, name).IsTeller(name)
		rs.h.Reply(caller, standing)
	}
	if rs.chains.Standing(name).Account != (format.Hash{}) {
		reply()
		return
	}
	rs.chains.Barrier(s, name, rs.orDecline(s, caller, rs.metered(caller, token, reply)))
}
