package chain

import (
	"slices"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/host"
)

// A desk's transitions can name a recovery key, which may replace the desk's key. Each transition
// repeats the custody in force, so the log alone says who may act for the chain.
//
// A replacement first claims the chain. A claim carries its key's generation in its highest bits,
// so that claim fences the old key like any other writer, and the old key can never outrank it.
// The replacement's first transition then states the new custody, and ends the old key's reads too.

func replaced() *wire.Problem {
	return wire.Problemf(wire.Denied, "this key has been replaced, or does not come from the desk's recovery key")
}

// custody returns the custody of the last committed transition.
func (c *chain) custody() *format.Custody { return &c.committedHead().custody }

// admitted reports whether a key of this custody may act for a chain with the one in force.
func admitted(key, inForce *format.Custody) bool {
	return key.AtLeast(inForce.Recovery, inForce.Generation)
}

// DeniesOwner returns why a key with a chain's address may not read its notes and changes, or nil.
func (cs *Chains) DeniesOwner(s *host.Replica, name format.Address, key *format.Custody) *wire.Problem {
	if !cs.mayBeReplaced(name, key) {
		return nil
	}
	inForce := cs.get(s, name).custody()
	if *inForce == (format.Custody{}) || admitted(key, inForce) {
		return nil
	}
	return replaced()
}

// Signer returns the key that a recovery has named to act for a chain, or the zero Address.
func (cs *Chains) Signer(s *host.Replica, name format.Address) format.Address {
	if !cs.mayBeReplaced(name, &format.Custody{}) {
		return format.Address{}
	}
	return cs.get(s, name).custody().Signer
}

// mayBeReplaced is false for the usual chain, which then need not be loaded. A generation's claim comes before its transitions.
func (cs *Chains) mayBeReplaced(name format.Address, key *format.Custody) bool {
	return key.Generation > 0 || cs.Summary(name).Claim.Generation() > 0
}

// KeyBarrier calls done once DeniesOwner knows of any replacement of a key that was committed when it was called.
// Unlike Barrier, it does not wait for the transitions under way if a majority holds no later generation's claim.
func (cs *Chains) KeyBarrier(s *host.Replica, name format.Address, key *format.Custody, done func(ok bool)) {
	if key.Generation > 0 {
		cs.Barrier(s, name, done)
		return
	}
	var poll *host.Poll[format.Claim]
	nonce := cs.claims.Start(cs.h, s, host.All, cs.askTip(s, name), func(ok bool) {
		if ok && slices.ContainsFunc(poll.Replies(s), func(held format.Claim) bool { return held.Generation() > 0 }) {
			cs.Barrier(s, name, done)
		} else {
			done(ok)
		}
	})
	poll = cs.claims.Get(s, nonce)
}

// onClaimHeld takes an answer to a KeyBarrier's question.
func (cs *Chains) onClaimHeld(from host.Source, m *wire.Tip) {
	if p := cs.claims.Get(from.Shard, m.Nonce); p != nil {
		p.Add(from, m.Claim)
		if p.Quorum(from.Shard) != nil {
			cs.claims.Finish(m.Nonce)
		}
	}
}

// unsureOfCustody reports whether a call depends on a recovery key that this replica may have missed.
// A claim spreads and is never undone, so one wrong claim of a high generation would lock the desk out.
func (c *chain) unsureOfCustody(q *call) bool {
	if q.t != nil && q.t.Amends() { // anyone may submit one, with any key
		return false
	}
	high := q.Custody.Generation > 0 || q.Claim.Generation() > 0
	return high && !q.current && *c.custody() == format.Custody{}
}

// deniesWriter returns why a call's key may not make it, or nil.
func (c *chain) deniesWriter(q *call) *wire.Problem {
	inForce := c.custody()
	named := *inForce != format.Custody{} || q.t != nil && q.t.Public().Custody != format.Custody{}
	switch {
	case q.closes():
		return c.deniesClosing(q)
	case q.Claim == format.Closing: // it would be let through after a real closing
		return wire.Problemf(wire.Denied, "that claim is for closing a chain")
	case q.t != nil && q.t.Amends():
	case !admitted(&q.Custody, inForce):
		return replaced()
	case named && q.Claim.Generation() != q.Custody.Generation:
		return wire.Problemf(wire.Denied, "the claim is not of this key's generation: the key is being replaced, or a thief has used it")
	case q.t != nil && q.t.Public().Custody.Generation > q.Custody.Generation:
		return wire.Problemf(wire.Denied, "a transition must be submitted with the key that signed it")
	}
	return nil
}
