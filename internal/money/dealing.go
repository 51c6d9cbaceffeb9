package money

import (
	"cmp"
	"slices"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/slip"
)

// A desk's side of trades. It keeps a Standing for each offer until the fills and releases add up, and a list of those that are open.

// PlaceOf returns the teller at which a taker finds a maker's offers: the home of the one that is a wallet, or else the taker's.
func PlaceOf(tellers []format.Address, maker, taker format.Address, makerIsDesk bool) format.Address {
	if makerIsDesk {
		return slip.WalletOf(taker).Home(tellers)
	}
	return slip.WalletOf(maker).Home(tellers)
}

// A Share is the part of a desk's offer that lies at one teller.
type Share struct {
	Teller format.Address
	Amount uint64
}

// Shares splits a desk's offer evenly over the tellers, unless it names its taker. None is 0, and the first is the largest.
func Shares(tellers []format.Address, o *slip.Offer) (all []Share) {
	if o.Taker != (format.Address{}) {
		return []Share{{slip.WalletOf(o.Taker).Home(tellers), o.Amount}}
	}
	for i, count := uint64(0), uint64(len(tellers)); i < min(count, o.Amount); i++ {
		all = append(all, Share{tellers[i], o.Amount/count + uint64(flagIf(i < o.Amount%count, 1))})
	}
	return all
}

// Deal makes a desk's offer or take, or refuses it with no trace. An offer adds an output for each of its Shares, and a take one.
// The caller checks its fields, makes each id once, and gives each deal a Ref of its own.
func (d *Draft) Deal(deal slip.Deal) Verdict {
	return d.whole(func() slip.Reason {
		f, o := d.facts, deal.Order()
		switch {
		case !f.hasTellers():
			return slip.NoTellers
		case o.Payee == f.Self:
			return slip.OtherTaker
		case f.isTeller() || !d.debit(o.Asset, amount{Lo: o.Amount}):
			return slip.LowBalance
		}
		if barred := d.Spend(o.Asset, o.Amount, ledger.Sum{Lo: o.Amount}); barred != slip.None {
			return barred
		}
		if offer, is := deal.(*slip.Offer); is {
			return d.sendShares(offer)
		}
		d.rememberTake(&o)
		d.send(PlaceOf(f.Account.Tellers.Addresses, o.Payee, f.Self, f.inRoster(o.Payee)), deal)
		return slip.None
	})
}

func (d *Draft) sendShares(o *slip.Offer) slip.Reason {
	self := d.facts.Self
	if slices.ContainsFunc(d.shelfOf(self).refs, func(ref slip.Ref) bool { return ref.Handle() == o.Ref.Handle() }) {
		return slip.OtherTerms
	}
	if reason := d.shelve(&Standing{Offer: *o, Maker: self}, slip.MaxDeskOffers); reason != slip.None {
		return reason
	}
	d.keepList(append(d.listedOffers(), *o))
	for _, share := range Shares(d.facts.Account.Tellers.Addresses, o) {
		part := *o
		part.Amount = share.Amount
		d.send(share.Teller, &part)
	}
	return slip.None
}

// OpenOffers returns those that a desk has not cancelled and that have not expired, at their present prices. Each Amount is what no teller has accounted for.
func (d *Draft) OpenOffers() []slip.Offer { return slices.DeleteFunc(d.listedOffers(), d.hasExpired) }

// EndedOffersFillShelf reports whether a desk has room for another offer only once the tellers have accounted for one.
func (d *Draft) EndedOffersFillShelf() bool {
	return len(d.shelfOf(d.facts.Self).refs) >= slip.MaxDeskOffers && len(d.OpenOffers()) < slip.MaxDeskOffers
}

func (d *Draft) hasExpired(o slip.Offer) bool { return d.facts.Now > o.Until }

// listedOffers has the expired ones too, since a teller takes one that a list leaves out for cancelled.
func (d *Draft) listedOffers() (open []slip.Offer) {
	list := d.listOf(d.facts.Self)
	for _, o := range d.offersOn(d.shelfOf(d.facts.Self)) {
		if list.quote(o) {
			open = append(open, o.Offer)
		}
	}
	return open
}

func listOfOffers(offers []slip.Offer) (list slip.List) {
	for _, o := range offers {
		list.Quotes = append(list.Quotes, slip.Quote{Offer: o.Ref.Handle(), Want: o.Want, Until: o.Until})
	}
	slices.SortStableFunc(list.Quotes, func(a, b slip.Quote) int { return cmp.Compare(a.Until, b.Until) })
	return list
}

func (d *Draft) keepList(open []slip.Offer) {
	d.put(ListKey(d.facts.Self), &stampedList{List: listOfOffers(open)})
}

// A Requote changes one of a desk's offers. A field that is 0 stays as it was.
type Requote struct {
	Offer  slip.Ref
	Want   uint64
	Until  slip.Time
	Cancel bool
}

// Requote sends a list to each teller that has one of these offers. It passes over those that have ended, and is Refused if that is all.
// Its Reason is PayeeFull if a teller had no room for its list. That stays owed.
func (d *Draft) Requote(changes ...Requote) Verdict {
	return d.sendLists(func() (concerned tellerSet, _ slip.Reason) {
		open := d.listedOffers()
		for _, c := range changes {
			i := slices.IndexFunc(open, func(o slip.Offer) bool { return o.Ref == c.Offer })
			o, found := load[Standing](d, OfferKey(d.facts.Self, c.Offer))
			switch {
			case i >= 0 && c.Cancel:
				open = slices.Delete(open, i, i+1)
			case i >= 0 && !d.hasExpired(open[i]): // or the tellers release it, whatever a list says
				open[i].Want, open[i].Until = cmp.Or(c.Want, open[i].Want), cmp.Or(c.Until, open[i].Until)
			case !found || !c.Cancel: // a cancel is sent again for as long as any money is out
				continue
			}
			concerned |= d.tellersOf(&o.Offer)
		}
		if concerned == 0 {
			return 0, slip.NoSuchOffer
		}
		d.keepList(open)
		return concerned, slip.None
	})
}

// An Ending is what became of a desk's deal, once all its money is accounted for.
type Ending struct {
	OfTake bool
	Reason slip.Reason // Filled, or why a take was refused or an offer's last part came back
	Asset  string
	Amount uint64    // that a take has got, or that has come back
	Until  slip.Time // the expiry that an offer was made with, unless release 0.7 ended it
	Paid   uint64    // by a take that was filled, unless release 0.7 filled it for its whole amount
}

// EndingKey holds the Ending of the deal with this Ref.
func EndingKey(ref slip.Ref) string { return OutcomeTable + string(ref[:]) }

// Code implements codec.Value.
func (e *Ending) Code(c *codec.Coder) {
	c.Bool(&e.OfTake)
	e.Reason.Code(c)
	c.Text(&e.Asset, ledger.MaxAsset)
	codec.Uint(c, &e.Amount)
	if e.Until > 0 || e.Paid > 0 || c.More() {
		codec.Uint(c, &e.Until)
	}
	if e.Paid > 0 || c.More() {
		codec.Uint(c, &e.Paid)
	}
}

// isTellers reports the stamp of one of this member's tellers. Only those speak of trades.
func (f *Facts) isTellers(stamp *format.Stamp) bool {
	return f.isColleague(stamp) && f.Account.IsTeller(stamp.Partition)
}

// Foresee enters a note that waits in the desk's records of its deals, and moves no money. Do not commit that draft.
func (d *Draft) Foresee(note *Note) {
	if r, is := note.Slip.(*slip.Return); is && r.Treasury == d.facts.Treasury && !note.Stamp.IsBounce() {
		d.accountFor(note, r)
	}
}

// RecordAnswer enters a waiting answer to one of a desk's takes, and moves no money.
// It is for a desk that leaves, whose heir gets that note.
func (d *Draft) RecordAnswer(note *Note) Verdict {
	return d.step(noteRoom, func() Verdict {
		if AnswersTake(note) {
			d.Foresee(note)
		}
		return Verdict{Outcome: Credited}
	})
}

// AnswersTake reports a note that says it is a teller's verdict on a desk's take.
func AnswersTake(note *Note) bool {
	r, is := note.Slip.(*slip.Return)
	return is && r.Trade != nil && r.Trade.Taker
}

// accountFor enters a teller's return in the desk's records of its own deals.
func (d *Draft) accountFor(note *Note, r *slip.Return) {
	if r.Trade == nil || r.By != d.facts.Self || !d.facts.isTellers(note.Stamp) {
		return
	}
	if r.Trade.Taker {
		d.unspendTake(r)
		d.put(EndingKey(r.Ref), &Ending{true, r.Reason, r.Asset, r.Amount, 0, r.Trade.Amount})
		return
	}
	o, found := load[Standing](d, OfferKey(r.By, r.Ref))
	if !found {
		return
	}
	gone := min(r.Trade.Amount, o.Amount)
	if r.Trade.Releases() {
		gone = min(r.Amount, o.Amount)
		o.Released += gone
	}
	d.reduce(&o, gone)
	if o.Amount == 0 {
		d.put(EndingKey(r.Ref), &Ending{false, r.Reason, o.Asset, o.Released, o.Until, 0})
	}
}
