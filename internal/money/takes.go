package money

import (
	"cmp"
	"slices"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/slip"
)

// dealt books an offer or a take.
func (d *Draft) dealt(note *Note, deal slip.Deal) Verdict {
	if note.Stamp == nil {
		return d.orderDeal(note, deal)
	}
	order := deal.Order()
	if !d.facts.isTeller() || !d.facts.isColleague(note.Stamp) {
		why := slip.Why{Reason: slip.Misrouted}
		order.Payee = d.facts.Self
		return d.giveBack(note, note.From, why, &slip.Return{Treasury: note.Stamp.Account, By: note.From, Payment: order.Payment(note.From), Why: why})
	}
	t, isTake := deal.(*slip.Take)
	if !isTake {
		return d.offered(note, deal.(*slip.Offer))
	}
	t, refilled := d.restOfTake(note.From, t)
	if t.Amount > 0 && (d.awaitRows(note.From) || d.awaitRows(t.Maker)) {
		return Verdict{}
	}
	if refilled || t.Amount == 0 {
		d.giveChange(note.From, t, 0)
		return Verdict{Outcome: Credited}
	}
	order.Amount = t.Amount
	var got uint64
	charged := d.charged(t)
	reason := d.try(func() (reason slip.Reason) {
		got, reason = d.fill(note.From, true, charged)
		return reason
	})
	if reason != slip.None {
		d.payDesk(d.returnOf(order.Payment(note.From), reason, slip.Trade{Taker: true, Ref: t.Offer}))
		return because(SentBack, reason)
	}
	d.payDesk(d.takersLeg(note.From, charged, got))
	d.giveChange(note.From, t, charged.Amount)
	return Verdict{Outcome: Credited}
}

// charged returns a take with only the amount that its whole units cost, at the offer's present price.
func (d *Draft) charged(t *slip.Take) *slip.Take {
	charged := *t
	if o, found := load[Standing](d, OfferKey(t.Maker, t.Offer)); found && d.whyEnded(&o, d.listOf(o.Maker)) == slip.None {
		charged.Amount = o.Charge(t.Amount)
	}
	return &charged
}

// giveChange releases the rest of a desk's take, which came with all its money.
func (d *Draft) giveChange(desk format.Address, t *slip.Take, paid uint64) {
	if paid < t.Amount {
		rest := &Standing{Maker: desk, Offer: slip.Offer{Ref: t.Ref, Asset: t.Asset, Amount: t.Amount - paid}}
		d.payDesk(d.restOf(rest, slip.Change))
	}
}

// fill takes out of an offer what a take buys, and pays the maker. The take's money is in hand, and the caller pays the taker.
// After a reason the caller must take all back.
func (d *Draft) fill(taker format.Address, isDesk bool, t *slip.Take) (got uint64, _ slip.Reason) {
	o, found := load[Standing](d, OfferKey(t.Maker, t.Offer))
	switch {
	case d.facts.Now > t.Deadline:
		return 0, slip.Expired
	case !found || o.Maker != t.Maker:
		return 0, slip.NoSuchOffer
	}
	if ended := d.whyEnded(&o, d.listOf(o.Maker)); ended != slip.None {
		return 0, ended
	}
	got, fits := o.Buys(t.Amount)
	switch {
	case t.Asset != o.For || t.For != o.Asset:
		return 0, slip.OtherAssets
	case !o.isFor(taker, isDesk):
		return 0, slip.OtherTaker
	case !fits || got > o.Amount:
		return 0, slip.OverOffer
	case got < t.Least:
		return 0, slip.BelowLeast
	case o.Whole && got != o.Amount:
		return 0, slip.OnlyWhole
	case d.facts.Full(d.mailboxOf(&o)): // or takers could have a teller hold legs without end
		return 0, slip.PayeeFull
	case !d.debit(o.Asset, amount{Lo: got}): // only a thief's record says so
		return 0, slip.NoSuchOffer
	case o.Made > 0:
		d.payDesk(d.makersLeg(taker, t, got))
	case !d.creditAccount(d.account(slip.WalletOf(o.Maker)), nil, saleOf(taker, t, got)):
		return 0, slip.ManyAssets
	}
	d.reduce(&o, got)
	return got, slip.None
}

// mailboxOf returns where an offer's maker is told of a fill.
func (d *Draft) mailboxOf(o *Standing) format.Address {
	if o.Made > 0 {
		return o.Maker
	}
	return d.account(slip.WalletOf(o.Maker)).mailbox(o.Maker)
}

func (d *Draft) makersLeg(taker format.Address, t *slip.Take, got uint64) *slip.Return {
	p := slip.Payment{Payer: t.Maker, Payee: taker, Ref: t.Offer, Asset: t.Asset, Amount: t.Amount}
	return d.returnOf(p, slip.Filled, slip.Trade{Ref: t.Ref, Asset: t.For, Amount: got})
}

func (d *Draft) takersLeg(taker format.Address, t *slip.Take, got uint64) *slip.Return {
	p := slip.Payment{Payer: taker, Payee: t.Maker, Ref: t.Ref, Asset: t.For, Amount: got}
	return d.returnOf(p, slip.Filled, slip.Trade{Taker: true, Ref: t.Offer, Asset: t.Asset, Amount: t.Amount})
}

// saleOf is makersLeg for a wallet.
func saleOf(taker format.Address, t *slip.Take, got uint64) slip.Advice {
	return slip.Advice{
		Event: slip.Sold, Ref: t.Offer, Party: taker, Asset: t.Asset, Amount: ledger.Sum{Lo: t.Amount},
		Trade: &slip.Trade{Ref: t.Ref, Asset: t.For, Amount: got},
	}
}

// orderDeal makes a wallet's deal whole or refuses it, and answers each later try with that verdict.
func (d *Draft) orderDeal(note *Note, deal slip.Deal) Verdict {
	from, o, digest := note.From, deal.Order(), deal.Digest()
	a, unanswered := d.admit(note, o.Ref)
	if a == nil {
		return because(Read, unanswered)
	}
	v, repeated := d.verdictOn(a, o.Ref)
	if repeated {
		this := fingerprint(digest[:])
		o.Amount = min(o.Amount, cmp.Or(v.paid, o.Amount))
		if v.isClosed() || v.got > 0 && v.order == bareFingerprint(from, &o) { // the second was rebooked
			this = v.order
		}
		return d.repeat(a, v, this, v.advice(deal, digest))
	}
	if t, isTake := deal.(*slip.Take); isTake && d.mayHaveFilled(t) {
		return because(Read, slip.NetworkRecovered)
	}
	v = pastVerdict{order: fingerprint(digest[:]), entry: a.Number + 1, at: d.facts.Now}
	before := *a
	before.Balances, before.spent.sums = slices.Clone(a.Balances), slices.Clone(a.spent.sums)
	charged := deal
	if t, isTake := deal.(*slip.Take); isTake {
		charged = d.charged(t)
		v.paid = charged.Order().Amount
	}
	v.reason = d.try(func() (reason slip.Reason) {
		v.got, reason = d.makeDeal(a, from, charged)
		return reason
	})
	if v.reason != slip.None {
		a, v.got, v.paid = &before, 0, 0
	}
	d.put(verdictKey(a.wallet, o.Ref), &v)
	d.conclude(a, from, &v, v.advice(deal, digest))
	if v.reason != slip.None {
		return because(Refused, v.reason)
	}
	return Verdict{Outcome: Paid}
}

// makeDeal changes an account that the caller will store. After a reason the caller must take all back.
func (d *Draft) makeDeal(a *account, from format.Address, deal slip.Deal) (got uint64, reason slip.Reason) {
	o := deal.Order()
	t, isTake := deal.(*slip.Take)
	switch {
	case d.facts.inRoster(from):
		return 0, slip.FromMember
	case d.facts.Account.EverBank(from):
		return 0, slip.FromBank
	case !d.passGuard(a, o.Guard):
		return 0, slip.PaidSince
	case !d.debitAccount(a, o.Asset, amount{Lo: o.Amount}):
		return 0, d.lacksMoney()
	}
	if barred := d.allow(a, &o); barred != slip.None {
		return 0, barred
	}
	switch {
	case isTake:
		got, reason = d.fill(from, false, t)
		if reason == slip.None && !d.addToAccount(a, t.For, amount{Lo: got}) {
			reason = slip.ManyAssets
		}
		return got, reason
	case o.Payee != format.Address{} && (!d.facts.inRoster(o.Payee) || d.facts.Account.IsTeller(o.Payee)):
		return 0, slip.OtherTaker
	case d.facts.Now > d.noteTime+slip.DealLife:
		return 0, slip.Expired
	}
	return 0, d.open(&Standing{Offer: *deal.(*slip.Offer), Maker: from}, slip.MaxWalletOffers)
}

// conclude stores an account, and tells of the verdict on its deal. A trade is two changes to the account, and has one advice.
func (d *Draft) conclude(a *account, from format.Address, v *pastVerdict, advice slip.Advice) {
	a.Holder, a.Latest, a.Number, advice.Entry = &from, max(a.Latest, advice.Ref.Time()), v.entry+min(v.got, 1), v.entry
	d.put(AccountKey(a.wallet), &a.Account)
	d.tell(a, nil, advice)
}

// advice returns what a wallet is told of its deal.
func (v *pastVerdict) advice(deal slip.Deal, digest format.Hash) slip.Advice {
	o := deal.Order()
	o.Amount = cmp.Or(v.paid, o.Amount)
	advice := slip.Advice{Event: slip.Offered, Ref: o.Ref, Party: o.Payee, Asset: o.Asset, Amount: ledger.Sum{Lo: o.Amount}, Terms: slip.Terms(digest[:])}
	if t, isTake := deal.(*slip.Take); isTake {
		advice.Event, advice.Trade = slip.Traded, &slip.Trade{Taker: true, Ref: t.Offer, Asset: t.For, Amount: v.got}
	}
	if v.reason != slip.None {
		return refusal(advice, v.reason)
	}
	return advice
}
