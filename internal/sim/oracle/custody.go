package oracle

import (
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
)

// Custody returns the custody of a chain's last committed transition.
func (o *Oracle) Custody(name format.Address) format.Custody {
	t := o.Committed(name, o.Head(name))
	if t == nil {
		return format.Custody{}
	}
	return t.Public().Custody
}

// outdated reports whether a key has been replaced, or comes from another recovery key than its chain's.
func (o *Oracle) outdated(key format.Key) bool {
	held, inForce := key.Custody(), o.Custody(key.Address())
	foreign := held.Generation > 0 && inForce != format.Custody{} && held.Recovery != inForce.Recovery
	return foreign || held.Generation < inForce.Generation
}

// signerIsOut reports whether a lookup asks about a key, and that key does not act for its desk.
func (o *Oracle) signerIsOut(m *wire.Lookup) bool {
	return (m.Note == wire.KeyInUse || m.AsksForSigner()) && m.Note != wire.SignerInUse(o.Custody(m.Mailbox).Signer)
}

// checkCustody checks the newest transition of a chain against the one before it.
func (c *chainTruth) checkCustody(t *transition) {
	var before format.Custody
	if t.Number > 1 {
		before = c.log[t.Number-2].Public().Custody
	}
	now := t.Public().Custody
	named := before != format.Custody{}
	if named && now.Recovery != before.Recovery || !named && now.Generation > 0 || now.Generation < before.Generation {
		Fail("wrong key wrote", "transition %d of %s is of generation %d, after %d", t.Number, Short(c.name), now.Generation, before.Generation)
	}
}

// checkCustody checks that a key which was outdated when its call arrived has gained nothing.
// A pass of fetches that began earlier may go on at a replica that has yet to hear.
func (c *Call) checkCustody(reply codec.Value) {
	served := false
	switch m := reply.(type) {
	case *wire.Claimed:
		_, served = c.body.(*wire.Claim)
	case *wire.KeptPage, *wire.Stamped:
		served = true
	case *wire.History:
		served = len(m.Changes) > 0 && m.Stretch.Certificate.Partition == c.key
	case *wire.Page:
		fetch, keyed := c.body.(*wire.Fetch)
		served = keyed && len(m.Runs) > 0 && fetch.Cursor == wire.Cursor{}
	}
	if served && c.outdated {
		Fail("wrong key served", "an outdated key of %s got a %T", Short(c.key), reply)
	}
}
