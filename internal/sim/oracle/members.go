package oracle

import (
	"slices"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
)

// roster returns the roster of an account's last committed amendment, or the zero one.
func (o *Oracle) roster(id format.Hash) format.Roster {
	return o.rosterAt(id, o.Head(format.Address(id)))
}

func (o *Oracle) rosterAt(id format.Hash, version uint64) format.Roster {
	if version == 0 {
		return format.Roster{}
	}
	m, _ := format.DecodeAmendment(o.Committed(format.Address(id), version).Change) // checkAmendment has read it
	return m.Roster
}

// checkAmendment counts the votes for a transition that has just committed, if it is an amendment.
func (o *Oracle) checkAmendment(t *transition) {
	if !t.Amends() {
		return
	}
	m, err := format.DecodeAmendment(t.Change)
	if err != nil || m.Account.ID(o.net) != format.Hash(t.Partition) {
		Fail("bad amendment", "amendment %d of %s is of another account: %v", t.Number, Short(t.Partition), err)
	}
	before, founders := o.rosterAt(format.Hash(t.Partition), t.Number-1), m.Account.Founded().Desks()
	needed, votes := int(before.Threshold), 0
	if t.Number == 1 {
		needed = len(founders)
	}
	for _, desk := range slices.Concat(founders, before.Joined) {
		signed := func(c format.Approval) bool { return c.Desk == desk && !shutOut(before, desk, c.Custody) }
		if slices.ContainsFunc(m.Approvals, signed) && !slices.Contains(before.Tellers.Addresses, desk) {
			votes++
		}
	}
	kept := len(m.Roster.Joined) >= len(before.Joined) && slices.Equal(m.Roster.Joined[:len(before.Joined)], before.Joined)
	if votes < needed || !kept {
		Fail("bad amendment", "amendment %d of %s has %d of %d votes; it keeps the leaves: %t", t.Number, Short(t.Partition), votes, needed, kept)
	}
	o.checkFarewell(m)
}

// shutOut reports whether a roster has removed a desk, or replaced this key of it.
func shutOut(r format.Roster, desk format.Address, key *format.Custody) bool {
	replaced := func(k format.NewKey) bool { return k.Desk == desk && (key == nil || key.Generation < k.Generation) }
	return slices.Contains(r.Left, desk) || slices.ContainsFunc(r.NewKeys, replaced)
}

// followed returns the version of its account that a chain follows, now that t has committed.
func (o *Oracle) followed(c *chainTruth, t *transition) *format.Account {
	if t.Binding != nil {
		id := t.Binding.ID(o.net)
		if t.Binding.Version() < c.account.Version() || t.Binding.Version() > o.Head(format.Address(id)) {
			Fail("wrong roster", "transition %d of %s follows version %d", t.Number, Short(c.name), t.Binding.Version())
		}
		c.account = t.Binding
	}
	return c.account
}

// outsider reports whether a call reads an account that has shut its key out, or with a key that has been replaced.
func (o *Oracle) outsider(key format.Key, body codec.Value) bool {
	var id format.Hash
	switch m := body.(type) {
	case *wire.ReadRoot:
		id = m.Account.ID(o.net)
	case *wire.ReadChain:
		if first := o.Committed(m.Partition, 1); first != nil && m.Partition != key.Address() {
			id = first.Account
		}
	}
	custody := key.Custody()
	return id != format.Hash{} && (shutOut(o.roster(id), key.Address(), &custody) || o.outdated(key))
}

func (c *Call) checkMember(reply codec.Value) {
	if _, declined := reply.(*wire.Problem); c.outsider && !declined {
		Fail("outsider read", "a key of %s got a %T", Short(c.key), reply)
	}
}

// claim returns the chain and the claim of a call that was answered by Claimed.
func (c *Call) claim() (format.Address, format.Claim) {
	m, closes := c.body.(*wire.Close)
	if !closes {
		return c.key, c.body.(*wire.Claim).Claim
	}
	id, first := m.Account.ID(c.o.net), c.o.Committed(m.Desk, 1)
	if first == nil || first.Account != id || !slices.Contains(c.o.roster(id).Left, m.Desk) {
		Fail("wrong chain closed", "%s has not left account %s", Short(m.Desk), Short(id))
	}
	return m.Desk, format.Closing
}
