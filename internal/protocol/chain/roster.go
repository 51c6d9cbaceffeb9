package chain

import (
	"reflect"
	"slices"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/host"
)

// Amended returns an account as this replica knows its amendments to have left it, or nil if it knows of none.
func (cs *Chains) Amended(id format.Hash) *format.Account {
	name := format.Address(id)
	version := cs.Committed(name)
	if version == 0 {
		return nil
	}
	t := cs.loadBare(name, version)
	if !t.Amends() { // a reader has named an ordinary chain
		return nil
	}
	m, err := format.DecodeAmendment(t.Change)
	if err != nil {
		return nil
	}
	return m.Account.With(m.Roster, *cs.Stretch(name, version))
}

// accountAfter returns the version of its account that a chain follows once it has t, or why t may not state that.
func (c *chain) accountAfter(t *format.Transition, place, before format.RosterPlace) (*format.Account, *wire.Problem) {
	account := t.Binding
	if account == nil && t.Number > 1 {
		account = c.binding()
	}
	if next, _ := before.Next(t.Number, account); place != next {
		return nil, wire.Problemf(wire.Invalid, "a chain cannot go back to an earlier version of its account")
	}
	if last := c.last(); last.final && !c.mayFollowFinal(&last, t, account) {
		return nil, wire.Problemf(wire.Invalid, "the desk has applied its own removal, so it stands still until a change of its account is committed")
	}
	return account, nil
}

// mayFollowFinal reports whether a transition keeps a final chain as it is, or shows that the account has changed and the desk stays.
// The former lets a recovery replace the desk's key.
func (c *chain) mayFollowFinal(last *head, t *format.Transition, account *format.Account) bool {
	if account.Version() > last.roster.Version && !account.HasLeft(c.name) {
		return true
	}
	next := headOf(t)
	return t.Still(c.h.Net) && next.final && reflect.DeepEqual(next.leaving, last.leaving)
}

// fromNewcomer reports whether any stamp is of a desk that joined after this version of the account.
// The marks would have no place for it, so a root could count its payment at both desks.
func fromNewcomer(account *format.Account, id format.Hash, stamps []*format.Stamp) bool {
	return account != nil && slices.ContainsFunc(stamps, func(s *format.Stamp) bool {
		return s.Account == id && account.Index(s.Partition) < 0
	})
}

// closes reports whether the call ends the chain of a desk that has left.
func (w *Writer) closes() bool { return w.Closes != format.Hash{} }

// closeIfBound queues a closing once the chain is known to be the account's. A stranger can ask
// for any chain, so the wait for a binding that this replica may have missed holds up no other call.
func (cs *Chains) closeIfBound(s *host.Replica, name format.Address, q *call) {
	if cs.get(s, name).deniesClosing(q) == nil {
		cs.enqueue(s, name, q)
		return
	}
	cs.Barrier(s, name, func(ok bool) {
		if !ok {
			cs.h.ReplyNow(q.caller, cs.h.Unavailable(s))
			return
		}
		q.current = true
		cs.enqueue(s, name, q)
	})
}

// deniesClosing returns why the chain is not an account's to close, or nil.
// Anyone can list any address in an account, so only the chain's own binding counts.
func (c *chain) deniesClosing(q *call) *wire.Problem {
	if c.committedHead().account != q.Closes {
		return wire.Problemf(wire.Denied, "that chain is not bound to the account")
	}
	return nil
}
