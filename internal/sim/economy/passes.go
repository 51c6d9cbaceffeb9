package economy

import (
	"slices"

	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/money"
)

// In the runs with Passes an output reaches its mailbox late, and a teller reads all that has, in any order.
// Tellers' mailboxes fill, and the operators' disks are low at times. The other runs have a teller skip any note.

// passes is the state of those runs.
type passes struct {
	lowDisks bool
	moments  int // which order the sending and the saving of all letters
}

func (e *economy) actInPasses() {
	switch e.rand.IntN(40) {
	case 0:
		e.lowDisks = true
	case 1, 2, 3, 4, 5:
		e.lowDisks = false
	case 6:
		pick(e, e.where((*party).isTeller)).full = true
	case 7, 8, 9, 10:
		pick(e, e.where((*party).isTeller)).full = false
	case 11, 12, 13, 14:
		e.sendOwedLists()
	}
	e.deliver(e.moving)
}

// date marks a letter that has just been sent.
func (e *economy) date(l *letter) {
	e.moments++
	l.sent = e.moments
	if l.stamp == nil {
		l.saved = l.sent
	}
}

// deliver saves some of the outputs for which there is room.
func (e *economy) deliver(letters []*letter) {
	for _, l := range letters {
		if l.saved == 0 && !l.to.full && !e.lowDisks && !e.trouble(0.3) {
			e.moments++
			l.saved = e.moments
		}
	}
}

// readPass returns the start of a teller's pass, in the order in which it books that.
func (e *economy) readPass(waiting []arrival) []arrival {
	var first, last []arrival
	for _, i := range e.rand.Perm(len(waiting)) {
		switch a := waiting[i]; {
		case a.saved == 0 && !e.calm:
			e.counts["an output is late"]++
		case money.WaitsItsTurn(a.note.Slip, a.note.Stamp != nil):
			last = append(last, a)
		default:
			first = append(first, a)
		}
	}
	if e.trouble(0.2) { // the replica is being repaired, and has only the takes
		last = slices.DeleteFunc(last, func(a arrival) bool { _, takes := a.slip.(*slip.Take); return !takes })
		first = slices.DeleteFunc(first, func(a arrival) bool { return isPrice(a.letter) })
		for i := range last {
			last[i].note.MayBeEarly = true
		}
	}
	pass := append(first, last...)
	if e.trouble(0.3) { // the transition is full
		return pass[:e.rand.IntN(len(pass)+1)]
	}
	return pass
}

// owedLists stands for the change that a step makes which only sends those.
var owedLists = money.Requote{Offer: slip.Ref{1}}

// sendOwedLists has each desk do that duty. A replaced key's first draft makes it owe all.
func (e *economy) sendOwedLists() {
	for _, desk := range e.where(func(p *party) bool { return p.treasury != nil && p.treasury != e.sham }) {
		if desk.closed || desk.rests || desk.isTeller() || !desk.recovered && desk.register[money.OwedListsKey] == nil {
			continue
		}
		verdict := e.write(desk, step{requote: &owedLists}, func(d *money.Draft) money.Verdict {
			if desk.recovered {
				d.Disown()
			}
			return d.SendOwedLists()
		})
		if verdict.Outcome == money.Paid {
			e.counts["an owed list is sent"]++
		}
	}
}

// oweLists ends a run with a list that is owed, since most are made needless by the next. A desk with an open offer
// reprices that while its teller has no room, or has its key replaced.
func (e *economy) oweLists() {
	i := slices.IndexFunc(e.oracle.shares, func(s *share) bool {
		return s.stamp != nil && e.oracle.whyEnded(s, s.teller.treasury.Account, e.timeAt(s.teller)) == ""
	})
	if i < 0 {
		return
	}
	s := e.oracle.shares[i]
	if e.chance(0.5) {
		s.maker.recovered, s.maker.generation = true, s.maker.generation+1
		return
	}
	s.teller.full = true
	e.change(deal{by: s.maker, treasury: s.teller.treasury}, money.Requote{Offer: s.Ref, Want: 7})
	s.teller.full = false
}

func isPrice(l *letter) bool {
	switch l.slip.(type) {
	case *slip.List, *slip.Offer:
		return l.stamp != nil
	}
	return false
}

// inspect answers MoneyIn or PricesIn for an order, and reports whether that is booked yet.
// In the other runs, where a teller skips any note, it takes that for granted.
func (e *economy) inspect(teller *party, question money.Question, order *money.Note) bool {
	waits := e.Passes && slices.ContainsFunc(e.lettersFor(teller), func(l *letter) bool {
		if question == money.PricesIn {
			return isPrice(l) && l.saved > 0
		}
		return l.stamp != nil && slices.Contains(money.Credits(l.slip), money.Orderer(order))
	})
	if waits {
		e.counts["an order waits for "+map[bool]string{false: "money", true: "a price"}[question == money.PricesIn]]++
	}
	return !waits
}

// hasListsToRead reports whether a list waits in a teller's mailbox. Any such may prolong an offer.
func (e *economy) hasListsToRead(teller *party) bool {
	return e.Passes && slices.ContainsFunc(e.lettersFor(teller), func(l *letter) bool {
		_, isList := l.slip.(*slip.List)
		return isList && l.saved > 0
	})
}

// checkOrder follows a teller's transition.
// No order or take in it has passed what decides it, and was saved before it was made.
func (o *oracle) checkOrder(teller *party, t *transition) {
	unbooked := o.e.lettersFor(teller)
	for _, s := range slices.Backward(t.steps) {
		if s.arrival == nil {
			continue
		}
		if s.verdict.Outcome == money.Refused && s.verdict.Reason == slip.LowBalance {
			checkNoWagesPassed(s.arrival.letter, unbooked)
		}
		switch s.arrival.slip.(type) {
		case *slip.Order, *slip.Take:
			for _, l := range unbooked {
				if l.saved > 0 && l.saved < s.arrival.sent && l.to == teller && decidesOrders(l) {
					fail("a later order passes", "%v is booked before %v", s.arrival.letter, l)
				}
			}
		}
		unbooked = append(unbooked, s.arrival.letter)
	}
}

// checkNoWagesPassed is for an order that is refused for a low balance.
func checkNoWagesPassed(order *letter, unbooked []*letter) {
	for _, l := range unbooked {
		t, is := l.slip.(*slip.Transfer)
		if is && decidesOrders(l) && l.sent < order.sent && l.to == order.to && t.Payee == order.from.address {
			fail("refused past its money", "%v is refused while %v is on its way", order, l)
		}
	}
}

// decidesOrders reports a price, an offer, wages or a freeze. A cancel may wait for a search of the archive.
func decidesOrders(l *letter) bool {
	switch s := l.slip.(type) {
	case *slip.List:
		return true
	case *slip.Offer:
		return l.stamp != nil
	case *slip.Transfer:
		return l.stamp != nil && s.Payee != l.to.address && l.from.treasury == l.to.treasury
	case *slip.Control:
		return s.Freezes()
	}
	return false
}

// checkPricesInForce holds once all is quiet.
// Each teller then sells just what the desks mean to, at their latest prices.
func (o *oracle) checkPricesInForce() {
	for _, s := range o.shares {
		desk, q := s.maker, o.quoteOf(s)
		if s.stamp == nil || desk.closed || o.whyEnded(s, s.teller.treasury.Account, o.e.timeAt(s.teller)) != "" {
			continue
		}
		meant, open := o.meant[s.Ref]
		if !open || desk.register[money.OfferKey(desk.address, s.Ref)] == nil ||
			meant.Deal.(*slip.Offer).Want != q.Want {
			fail("a list stays owed", "%v still sells %+v for %d", s.teller, s.Offer, q.Want)
		}
	}
}
