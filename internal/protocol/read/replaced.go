package read

import (
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/host"
)

// Only a desk's own chain says which of its keys is in force. A roster records a new key only if the desks
// amend it, so whatever a key does in another shard, such as to read a root or to approve an amendment, asks that chain.

// A verdict says whether a key has been replaced, or else why that cannot be told.
type verdict func(replaced bool, problem *wire.Problem)

// keyReplaced finds out whether a majority has committed a later key of the reader's chain.
func (rs *Reads) keyReplaced(key Reader, done verdict) {
	home := rs.h.Home(rs.h.Self.Operator, rs.h.Net.ShardOf(key.Address))
	if home == rs.h.Self {
		rs.keyReplacedHere(key, done)
		return
	}
	id := rs.nextQuestion()
	rs.inquiries[id] = done
	lookup := &wire.Lookup{Mailbox: key.Address, Note: wire.KeyInUse}
	rs.h.SendUnsynced(home, &wire.Forward{Call: wire.Call{Conn: wire.InquiryConn, ID: id, Sender: key.Token, Custody: &key.Custody, Body: lookup}})
	rs.h.After(wire.DeclineAfter, func() {
		rs.OnAnswer(&wire.Answer{Conn: wire.InquiryConn, Reply: wire.Reply{ID: id, Body: host.NotReady()}})
	})
}

func (rs *Reads) keyReplacedHere(key Reader, done verdict) {
	s := rs.h.ShardOf(key.Address)
	if !s.Current() {
		done(false, host.NotReady())
		return
	}
	rs.chains.KeyBarrier(s, key.Address, &key.Custody, func(ok bool) {
		if !ok {
			done(false, rs.h.Unavailable(s))
			return
		}
		var replaced bool
		problem := rs.chains.Afford(key.Token, func() { replaced = rs.chains.DeniesOwner(s, key.Address, &key.Custody) != nil })
		done(replaced, problem)
	})
}

// OnAnswer takes a sibling's answer, and reports whether it is to a lookup of this node's own.
func (rs *Reads) OnAnswer(m *wire.Answer) bool {
	if m.Conn != wire.InquiryConn {
		return false
	}
	if done := rs.inquiries[m.ID]; done != nil {
		delete(rs.inquiries, m.ID)
		switch reply := m.Body.(type) {
		case *wire.Fate:
			done(reply.Consumed, nil)
		case *wire.Problem:
			done(false, reply)
		default:
			done(false, host.NotReady())
		}
	}
	return true
}

// unlessReplaced calls then if the reader's key is still in force, and otherwise declines the call.
func (rs *Reads) unlessReplaced(caller host.Caller, reader Reader, then func()) {
	rs.afterAll(caller, then, rs.isInForce(reader))
}

func (rs *Reads) isInForce(reader Reader) step {
	return func(done func(*wire.Problem)) {
		rs.keyReplaced(reader, func(replaced bool, problem *wire.Problem) {
			if problem == nil && replaced {
				problem = wire.Problemf(wire.Denied, "this key has been replaced, so it reads nothing of an account")
			}
			done(problem)
		})
	}
}

// Approved calls then, unless t is a new amendment that a replaced key has approved. Otherwise it declines the call.
func (rs *Reads) Approved(s *host.Replica, caller host.Caller, token format.TokenID, t *format.Transition, then func()) {
	decided := func() bool { return rs.chains.Committed(t.Partition) >= t.Number }
	if !t.Amends() || decided() {
		then()
		return
	}
	m, err := format.DecodeAmendment(t.Change)
	if err != nil || len(m.Approvals) == 0 {
		rs.h.ReplyNow(caller, wire.Problemf(wire.Invalid, "an amendment is malformed"))
		return
	}
	denyUnlessDecided := func(desk format.Address) {
		rs.chains.Barrier(s, t.Partition, rs.orDecline(s, caller, func() {
			if decided() {
				then()
			} else {
				rs.h.ReplyNow(caller, wire.Problemf(wire.Denied, "%s: %v", wire.SignerReplaced, desk))
			}
		}))
	}
	left := len(m.Approvals) // or 0 once the call is settled
	for _, approval := range m.Approvals {
		rs.keyReplaced(Reader{Address: approval.Desk, Custody: approval.KeyCustody(), Token: token}, func(replaced bool, problem *wire.Problem) {
			switch {
			case left == 0:
			case problem != nil:
				left = 0
				rs.h.ReplyNow(caller, problem)
			case replaced: // which is no fault in the repeat of one that was committed before
				left = 0
				rs.ifStillCurrent(s, caller, func() { denyUnlessDecided(approval.Desk) })
			default:
				left--
				if left == 0 {
					rs.ifStillCurrent(s, caller, then)
				}
			}
		})
	}
}

// ifStillCurrent calls then, unless the replica has stopped serving while the call waited on other shards.
func (rs *Reads) ifStillCurrent(s *host.Replica, caller host.Caller, then func()) {
	if s.Current() {
		then()
	} else {
		rs.h.ReplyNow(caller, host.NotReady())
	}
}

// NameSigner answers an AskStanding for the key that acts for a chain.
func (rs *Reads) NameSigner(s *host.Replica, caller host.Caller, token format.TokenID, chain format.Address) {
	rs.chains.Barrier(s, chain, rs.orDecline(s, caller, rs.metered(caller, token, func() {
		standing := (&wire.Standing{Begun: rs.chains.Committed(chain) > 0}).WithMark(rs.h.Mark())
		if signer := rs.chains.Signer(s, chain); signer != (format.Address{}) {
			standing.Signer = &signer
		}
		rs.h.Reply(caller, standing)
	})))
}

// Signer answers a Lookup of a wire.SignerInUse.
func (rs *Reads) Signer(s *host.Replica, caller host.Caller, token format.TokenID, m *wire.Lookup) {
	rs.chains.Barrier(s, m.Mailbox, rs.orDecline(s, caller, rs.metered(caller, token, func() {
		rs.h.Reply(caller, &wire.Fate{Consumed: m.Note != wire.SignerInUse(rs.chains.Signer(s, m.Mailbox))})
	})))
}
