package money

import (
	"cmp"
	"math"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/slip"
)

// An offer is money that a teller keeps for a maker, outside any account and inside its own balances.
// Whatever ends an offer returns the rest in the same step. So an offer that has a record is open, unless its time is up,
// or a recovery has ended it.

// whyEnded gives an offer its present price, and returns why it can be taken no more.
func (d *Draft) whyEnded(o *Standing, list *stampedList) slip.Reason {
	switch {
	case d.facts.Account.HasLeft(o.Maker), o.Made > 0 && list.number > o.Made && !list.quote(o):
		return slip.Cancelled
	case o.Made == 0 && d.facts.inRoster(o.Maker): // a wallet that has become a desk lists its offers no more
		return slip.Cancelled
	case MayBeLost(o.At, d.reconciled().Mark):
		return slip.NetworkRecovered
	case d.facts.Now > o.Until:
		return slip.OfferExpired
	}
	return slip.None
}

// ExpiryGrace is how long a desk's offer that has expired waits for a list, since the desk's clock may be behind.
const ExpiryGrace slip.Time = 500

// mayBeProlonged reports a desk's offer that has expired, while a list with a later expiry may have been saved in time.
// It can be taken no more, and is not released yet.
func (d *Draft) mayBeProlonged(o *Standing, ended slip.Reason) bool {
	return ended == slip.OfferExpired && o.Made > 0 && d.facts.ListsRead > 0 && o.Until+ExpiryGrace >= d.facts.ListsRead
}

func (d *Draft) listOf(desk format.Address) *stampedList {
	list, _ := load[stampedList](d, ListKey(desk))
	return &list
}

// open puts an offer's money, which is in hand, in the teller's books.
func (d *Draft) open(o *Standing, most int) slip.Reason {
	o.At, o.Until = min(d.noteTime, d.facts.Now), min(o.Until, d.facts.Now+slip.MaxOfferLife)
	o.Guard = nil // or whoever looks at the offer would learn it
	quoted := *o
	switch ended := d.whyEnded(&quoted, d.listOf(o.Maker)); {
	case ended != slip.None && !d.mayHaveSold(o) && !d.mayBeProlonged(&quoted, ended):
		return ended
	case !d.credit(o.Asset, amount{Lo: o.Amount}, ledger.MaxAssets):
		return slip.ManyAssets
	}
	reason := d.shelve(o, most)
	d.lookBy(o.Maker, quoted.Until)
	return reason
}

// lookBy has a maker's offers looked at once a time has passed, unless that is due sooner.
func (d *Draft) lookBy(maker format.Address, until slip.Time) {
	if s := d.shelfOf(maker); len(s.refs) > 0 && (s.lookAt == 0 || until < s.lookAt) {
		d.store(s, until)
	}
}

// offered books a desk's offer.
func (d *Draft) offered(note *Note, offer *slip.Offer) Verdict {
	o := &Standing{Offer: *offer, Maker: note.From, Made: note.Stamp.Number}
	o.Amount -= d.goneAlready(o.Maker, o.Ref, o.Amount)
	if o.Amount == 0 {
		return Verdict{Outcome: Credited}
	}
	reason := d.try(func() slip.Reason { return d.open(o, slip.MaxDeskOffers) })
	if reason == slip.None {
		return Verdict{Outcome: Credited}
	}
	d.payDesk(d.restOf(o, reason))
	return because(SentBack, reason)
}

// listed books a desk's list. Notes come in any order, so only the stamps tell which is the latest.
func (d *Draft) listed(note *Note, list *slip.List) Verdict {
	if !d.facts.isTeller() || !d.facts.isColleague(note.Stamp) {
		return because(Read, slip.Misrouted)
	}
	last := d.listOf(note.From)
	if cmp.Or(cmp.Compare(note.Stamp.Number, last.number), cmp.Compare(note.Stamp.Index, last.index)) < 0 {
		return Verdict{}
	}
	kept := &stampedList{number: note.Stamp.Number, index: note.Stamp.Index}
	for _, q := range list.Quotes {
		q.Until = min(q.Until, d.facts.Now+slip.MaxOfferLife)
		kept.Quotes = append(kept.Quotes, q)
	}
	d.put(ListKey(note.From), kept)
	d.lookBy(note.From, d.releaseEnded(note.From, slip.None))
	return Verdict{}
}

// releaseEnded releases those of a maker's offers that have ended, or for a reason all. It returns the others' first expiry.
func (d *Draft) releaseEnded(maker format.Address, all slip.Reason) slip.Time {
	first, list := slip.Time(math.MaxUint64), d.listOf(maker)
	for _, o := range d.offersOn(d.shelfOf(maker)) {
		if reason := cmp.Or(all, d.whyEnded(o, list)); reason == slip.None || d.mayBeProlonged(o, reason) {
			first = min(first, o.Until)
		} else if !d.mayHaveSold(o) {
			d.release(o, reason)
		}
	}
	return first
}

// release ends an offer, and gives its maker what is left.
func (d *Draft) release(o *Standing, reason slip.Reason) {
	sum := amount{Lo: o.Amount}
	advice := slip.Advice{Event: slip.Released, Ref: o.Ref, Asset: o.Asset, Amount: ledger.Sum(sum), Why: slip.Why{Reason: reason}}
	switch w := slip.WalletOf(o.Maker); {
	case !d.debit(o.Asset, sum): // only a thief's record says so
	case o.Made > 0:
		d.payDesk(d.restOf(o, reason))
	case !d.creditAccount(d.account(w), nil, advice):
		d.suspend(w, o.Asset, sum, slip.ManyAssets)
	}
	d.reduce(o, o.Amount)
}

func (d *Draft) restOf(o *Standing, reason slip.Reason) *slip.Return {
	return d.returnOf(slip.Payment{Payer: o.Maker, Payee: d.facts.Self, Ref: o.Ref, Asset: o.Asset, Amount: o.Amount}, reason, slip.Trade{})
}

// returnOf returns the note by which a desk gets money of a trade. A desk could turn a transfer down, which would leave one leg paid.
func (d *Draft) returnOf(p slip.Payment, reason slip.Reason, trade slip.Trade) *slip.Return {
	return &slip.Return{Treasury: d.facts.Treasury, By: p.Payer, Payment: p, Why: slip.Why{Reason: reason}, Trade: &trade}
}

// payDesk sends that. It is held while the mailbox is full, or the fill is being rebooked.
func (d *Draft) payDesk(r *slip.Return) {
	switch {
	case !d.facts.inRoster(r.By): // only a thief's record says so
		d.suspend(slip.WalletOf(r.By), r.Asset, amountOf(&r.Payment), slip.Misrouted)
	case d.facts.Full(r.By), d.holdsLegs:
		d.hold(r.By, causeOf(r), r)
	default:
		d.send(r.By, r)
	}
}

func causeOf(r *slip.Return) (cause format.NoteID) {
	name := r.Name()
	copy(cause[:], name[:])
	return cause
}

// Expire releases the offers that have ended, of the maker that a key of the ExpiryTable names.
// A teller's writer calls it for each key whose time has passed.
func (d *Draft) Expire(key string) Verdict {
	return d.step(noteRoom, func() Verdict {
		d.set(key, nil)
		if s, found := load[shelf](d, MakerTable+key[min(len(key), len(ExpiriesFrom(0))):]); found && key == expiryKey(s.lookAt, slip.WalletOf(s.maker)) {
			next := d.releaseEnded(s.maker, slip.None)
			rest := d.shelfOf(s.maker)
			if next < d.facts.Now && len(rest.refs) == len(s.refs) {
				d.ask(Need{Question: ListsIn})
			}
			rest.lookAt = 0
			d.store(rest, next)
		}
		return Verdict{}
	})
}

// Tidy releases the offers that have ended, of the maker that a key of the MakerTable names.
// A teller's writer calls it for each desk, present or former, at its start and with each new roster.
func (d *Draft) Tidy(key string) Verdict {
	return d.step(noteRoom, func() Verdict {
		if s, found := load[shelf](d, key); found {
			d.releaseEnded(s.maker, slip.None)
		}
		return Verdict{}
	})
}

// cancel ends a wallet's offer. One whose order has yet to come is refused for good.
func (d *Draft) cancel(note *Note, c *slip.Cancel) Verdict {
	from := note.From
	a, unanswered := d.admit(note, c.Ref)
	if a == nil {
		return because(Read, unanswered)
	}
	answer := &slip.Offers{Ref: c.Ref}
	if o, found := load[Standing](d, OfferKey(from, c.Offer)); found && o.Made == 0 {
		answer.Offers = []slip.Offer{o.Offer}
		d.release(&o, slip.Cancelled)
	} else if !d.facts.inRoster(from) {
		d.closeRef(a, from, c.Offer)
	}
	d.send(note.signer(), answer)
	return Verdict{}
}

// closeRef refuses an offer's Ref, whatever its terms, unless it has a verdict.
func (d *Draft) closeRef(a *account, from format.Address, ref slip.Ref) {
	if _, decided := d.verdictOn(a, ref); !decided {
		d.put(verdictKey(a.wallet, ref), &pastVerdict{reason: slip.Cancelled, entry: a.Number + 1, at: d.facts.Now})
		a.Holder, a.Latest = &from, max(a.Latest, ref.Time())
		d.enter(a, nil, refusal(slip.Advice{Event: slip.Offered, Ref: ref}, slip.Cancelled))
	}
}

// look lists those of a maker's offers which the sender owns or may take.
func (d *Draft) look(note *Note, l *slip.Look) Verdict {
	isDesk := d.facts.inRoster(note.From)
	switch {
	case !d.facts.isTeller():
		return because(Read, slip.Misrouted)
	case note.mandate != nil, !isDesk && d.facts.keeps(slip.WalletOf(note.From)):
		if a, unanswered := d.admit(note, l.Ref); a == nil {
			return because(Read, unanswered)
		}
	case d.facts.Full(note.From):
		return because(Read, slip.PayeeFull)
	case !isDesk && !d.paceStranger():
		return because(Read, slip.Paced)
	}
	answer, list := &slip.Offers{Ref: l.Ref}, d.listOf(l.Maker)
	for _, o := range d.offersOn(d.shelfOf(l.Maker)) {
		if d.whyEnded(o, list) == slip.None && (note.From == l.Maker || o.isFor(note.From, isDesk)) {
			answer.Offers = append(answer.Offers, o.Offer)
		}
	}
	d.send(note.signer(), answer)
	return Verdict{}
}

// isFor reports whether a key may take the offer. A wallet deals only with desks.
func (s *Standing) isFor(taker format.Address, isDesk bool) bool {
	return taker != s.Maker && (isDesk || s.Made > 0) && (s.Taker == format.Address{} || s.Taker == taker)
}
