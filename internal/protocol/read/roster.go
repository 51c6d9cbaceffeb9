package read

import (
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/host"
)

// A chain follows its account's amendments only when its desk next writes, which may be hours
// later. So who may read is decided by the amendments themselves, in the account's own shard.

// A Reader is the key that makes a call.
type Reader struct {
	Address format.Address
	Custody format.Custody
	Token   format.TokenID // that pays for the call
}

// AsMember calls then if the latest version of an account admits the reader, whose key is still in force. Otherwise it declines the call.
func (rs *Reads) AsMember(caller host.Caller, reader Reader, known *format.Account, then func()) {
	rs.afterAll(caller, then, rs.isListed(reader, known), rs.isInForce(reader))
}

// Root replies with an account's root, if the reader is a member.
func (rs *Reads) Root(s *host.Replica, caller host.Caller, reader Reader, known *format.Account) {
	var root *format.Root
	find := func(done func(*wire.Problem)) {
		rs.accounts.Read(s, known, !rs.lanes.Takes(s), func(found *format.Root, problem *wire.Problem) {
			root = found
			done(problem)
		})
	}
	rs.afterAll(caller, func() { rs.h.ReplyNow(caller, root) }, find, rs.isListed(reader, known), rs.isInForce(reader))
}

func (rs *Reads) isListed(reader Reader, known *format.Account) step {
	return func(done func(*wire.Problem)) {
		rs.latest(known.ID(rs.h.Net), func(answer *wire.Roster) {
			if answer.Problem == nil && !known.Newer(answer.Account).AdmitsKey(reader.Address, &reader.Custody) {
				done(wire.Problemf(wire.Denied,
					"this key may not read that: only an account's members and auditors may"))
				return
			}
			done(answer.Problem)
		})
	}
}

// latest finds out what a majority has committed of an account's amendments.
func (rs *Reads) latest(id format.Hash, done func(*wire.Roster)) {
	home := rs.h.Home(rs.h.Self.Operator, rs.h.Net.ShardOf(id))
	if home == rs.h.Self {
		rs.latestHere(id, done)
		return
	}
	nonce := rs.nextQuestion()
	rs.rosters[nonce] = done
	rs.h.SendUnsynced(home, &wire.AskRoster{ID: id, Nonce: nonce})
	rs.h.After(wire.DeclineAfter, func() { rs.OnRoster(&wire.Roster{Nonce: nonce, Problem: host.NotReady()}) })
}

// nextQuestion numbers a question to a sibling, so that an answer to an earlier process finds nothing.
func (rs *Reads) nextQuestion() uint64 {
	rs.questions++
	return rs.h.Session + rs.questions
}

func (rs *Reads) latestHere(id format.Hash, done func(*wire.Roster)) {
	s := rs.h.ShardOf(id)
	if !s.Current() {
		done(&wire.Roster{Problem: host.NotReady()})
		return
	}
	rs.chains.Barrier(s, format.Address(id), func(ok bool) {
		if ok {
			done(&wire.Roster{Account: rs.chains.Amended(id)})
		} else {
			done(&wire.Roster{Problem: rs.h.Unavailable(s)})
		}
	})
}

// OnAskRoster answers another node of this operator.
func (rs *Reads) OnAskRoster(from wire.NodeID, m *wire.AskRoster) {
	rs.latestHere(m.ID, func(answer *wire.Roster) {
		answer.Nonce = m.Nonce
		rs.h.SendUnsynced(from, answer)
	})
}

// OnRoster takes the answer to AskRoster.
func (rs *Reads) OnRoster(m *wire.Roster) {
	if done := rs.rosters[m.Nonce]; done != nil {
		delete(rs.rosters, m.Nonce)
		done(m)
	}
}

// Chain replies with a page of a chain's history, if the reader may see it. Its own key may see all of it. Members
// and auditors may see the headers of their account's chains, and its amendments.
func (rs *Reads) Chain(s *host.Replica, caller host.Caller, reader Reader, m *wire.ReadChain) {
	if m.From == wire.FromSnapshot && reader.Address == m.Partition && rs.peek(s, caller, reader.Token, m) {
		return
	}
	build := rs.metered(caller, reader.Token, func() { rs.history(s, caller, reader.Token, m, rs.h.Reply) })
	serve := func() { rs.inTurn(s, caller, reader.Token, build) }
	rs.chains.Barrier(s, m.Partition, rs.orDecline(s, caller, rs.metered(caller, reader.Token, func() {
		denial := wire.Problemf(wire.Denied, "this key may not read that chain")
		if reader.Address == m.Partition {
			denial = rs.chains.DeniesOwner(s, m.Partition, &reader.Custody)
		}
		if denial == nil {
			serve()
			return
		}
		amended := rs.chains.Amended(format.Hash(m.Partition))
		bound := rs.chains.Account(s, m.Partition)
		switch {
		case amended != nil && amended.AdmitsKey(reader.Address, &reader.Custody):
			rs.unlessReplaced(caller, reader, serve)
		case rs.chains.Committed(m.Partition) == 0 && rs.accounts.Lists(s, format.Hash(m.Partition), reader.Address):
			serve() // an empty page, since every desk keeps asking for amendments, and a denial should mean trouble
		case bound != nil && !m.Changes:
			rs.AsMember(caller, reader, bound, serve)
		default:
			rs.h.ReplyNow(caller, denial)
		}
	})))
}
