package money

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"slices"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/slip"
)

// A desk's lists. The step that changes its open offers records which tellers are owed a list, and the step that sends
// one deletes that. A list is built when it leaves, since one that was held would later pass for a newer one.

const (
	// OwedListsKey holds the tellers that are owed a list, if any is.
	OwedListsKey = ListTable + "o"
	// disownedKey holds a tag of the last key that has forgotten the earlier keys' offers, and then 1.
	// Release 0.7 left that byte out while it owed the lists.
	disownedKey = ListTable
)

// A tellerSet has a bit for each teller, in the order of the roster.
type tellerSet uint64

const allTellers = ^tellerSet(0)

func (s *tellerSet) Code(c *codec.Coder) { codec.Uint(c, s) }

// Withdraw has a desk that leaves forget its offers, and send every teller an empty list.
func (d *Draft) Withdraw() Verdict {
	return d.sendLists(func() (tellerSet, slip.Reason) {
		d.forgetOffers()
		d.keepList(nil) // which tells a repeat that there were some
		return allTellers, slip.None
	})
}

// Relist sends every teller its list again.
func (d *Draft) Relist() Verdict {
	return d.sendLists(func() (tellerSet, slip.Reason) { return allTellers, slip.None })
}

// Disown has a recovered desk forget its earlier keys' offers, before it makes any. It then owes every teller a list,
// since a thief need not have recorded what it offered.
func (d *Draft) Disown() {
	f, hash := d.facts, sha256.Sum256(d.facts.SignerKey[:])
	tag, record := hash[:8:8], d.get(disownedKey)
	if !f.hasTellers() || f.isTeller() || bytes.Equal(record, append(tag, 1)) {
		return
	}
	if !bytes.HasPrefix(record, tag) {
		d.forgetOffers()
	}
	d.set(disownedKey, append(tag, 1))
	d.put(OwedListsKey, new(allTellers))
}

// OwedLists returns the tellers that are owed a list.
func (d *Draft) OwedLists() (tellers []format.Address) {
	if !d.facts.hasTellers() || d.facts.isTeller() {
		return nil
	}
	owed, _ := load[tellerSet](d, OwedListsKey)
	for i, teller := range d.facts.Account.Tellers.Addresses {
		if owed>>i&1 == 1 {
			tellers = append(tellers, teller)
		}
	}
	return tellers
}

// SendOwedLists sends those for which there is room. A desk's writer calls it for as long as any is owed.
func (d *Draft) SendOwedLists() Verdict {
	if d.facts.LowDisks || !slices.ContainsFunc(d.OwedLists(), func(a format.Address) bool { return !d.facts.Full(a) }) {
		return Verdict{}
	}
	return d.sendLists(func() (tellerSet, slip.Reason) { return 0, slip.None })
}

// liesAt reports whether a teller may have a share of a desk's offer.
func (d *Draft) liesAt(o *slip.Offer, teller format.Address) bool {
	return o.Taker == format.Address{} || d.facts.homeOf(o.Taker) == teller
}

func (d *Draft) tellersOf(o *slip.Offer) (some tellerSet) {
	for i, teller := range d.facts.Account.Tellers.Addresses {
		if d.liesAt(o, teller) {
			some |= 1 << i
		}
	}
	return some
}

// sendLists takes a step that changes a desk's open offers and says which tellers that concerns, or why it is refused.
// It sends all the lists that are then owed. Its Reason is PayeeFull if one that the step concerns stays owed.
func (d *Draft) sendLists(change func() (concerned tellerSet, refusal slip.Reason)) Verdict {
	if slices.ContainsFunc(d.Outputs, func(out Output) bool { _, is := out.Slip.(*slip.Offer); return is }) {
		return Verdict{Outcome: NoRoom} // a list binds only the offers of earlier transitions
	}
	var unsent slip.Reason
	verdict := d.whole(func() slip.Reason {
		if !d.facts.hasTellers() || d.facts.isTeller() {
			return slip.NoTellers
		}
		concerned, refusal := change()
		if refusal != slip.None {
			return refusal
		}
		owed, wasOwed := load[tellerSet](d, OwedListsKey)
		switch left := d.sendListsTo(owed | concerned); {
		case left != 0:
			d.put(OwedListsKey, &left)
			if left&concerned != 0 {
				unsent = slip.PayeeFull
			}
		case wasOwed:
			d.set(OwedListsKey, nil)
		}
		return slip.None
	})
	verdict.Reason = cmp.Or(verdict.Reason, unsent)
	return verdict
}

// sendListsTo returns those of some tellers that have no room.
func (d *Draft) sendListsTo(some tellerSet) (left tellerSet) {
	open := d.listedOffers()
	for i, teller := range d.facts.Account.Tellers.Addresses {
		switch {
		case some>>i&1 == 0:
		case d.facts.Full(teller):
			left |= 1 << i
		default:
			there := slices.DeleteFunc(slices.Clone(open), func(o slip.Offer) bool { return !d.liesAt(&o, teller) })
			d.send(teller, new(listOfOffers(there)))
		}
	}
	return left
}
