package money

import (
	"crypto/sha256"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/slip"
)

// One leg that has survived tells of the whole fill, so the teller makes that fill again, and holds the desks' legs.
// Those that have survived are dropped when their turn comes, as any such return is. The others leave. So both legs are paid once.

const (
	gonePrefix     = ReconciledKey + "g" // how much of a desk's offer or take was paid out before its note came again
	refilledPrefix = ReconciledKey + "t" // a record for each fill that was made again
)

func goneKey(desk format.Address, ref slip.Ref) string {
	return gonePrefix + string(desk[:len(slip.Wallet{})]) + string(ref[:])
}

// goneAlready returns that, up to the note's amount, and forgets it.
func (d *Draft) goneAlready(desk format.Address, ref slip.Ref, most uint64) uint64 {
	if !d.hasRebooked() {
		return 0
	}
	gone := lesser(d.sum(goneKey(desk, ref)), amount{Lo: most})
	if !gone.IsZero() {
		d.take(goneKey(desk, ref), gone)
	}
	return gone.Lo
}

// fillName tells what a take's fill has cost from its change, which is gone under the take's own Ref.
func fillName(take slip.Ref) slip.Ref { return ShareName(take, format.Address{}) }

// restOfTake returns a desk's take less what was paid out of it before its note came again, and whether it was filled.
func (d *Draft) restOfTake(desk format.Address, t *slip.Take) (_ *slip.Take, refilled bool) {
	rest := *t
	paid := d.goneAlready(desk, fillName(t.Ref), rest.Amount)
	rest.Amount -= paid
	rest.Amount -= d.goneAlready(desk, t.Ref, rest.Amount)
	return &rest, paid > 0
}

// ShareName stands for the Ref of one share of an offer among survivors, since all its shares have the same.
func ShareName(ref slip.Ref, teller format.Address) slip.Ref {
	digest := sha256.Sum256(append(ref[:], teller[:]...))
	return slip.Ref(digest[:])
}

// Name tells a survivor from the others of its kind.
func (s *Survivor) Name() slip.Ref {
	switch {
	case s.Request:
		return requestName(&s.Payment)
	case s.Return:
		return (&slip.Return{Payment: s.Payment, Trade: s.Trade}).Name()
	case s.Trade != nil && !s.Trade.Taker:
		return ShareName(s.Ref, s.Mailbox)
	}
	return s.Ref
}

// redoTrade does again what made a teller's return with a Trade, unless the chain has that or will be given its cause again.
func (d *Draft) redoTrade(s *Survivor) {
	leg := &slip.Return{Payment: s.Payment, Trade: s.Trade}
	if s.Mailbox != s.Payer || d.get(heldKey(s.Payer, causeOf(leg))) != nil { // an heir's has bounced
		return
	}
	d.holdsLegs = true
	defer func() { d.holdsLegs = false }()
	switch other := s.Trade; {
	case other.Releases():
		d.takeFromOffer(s.Payer, s.Ref, s.Amount)
		d.payDesk(d.returnOf(s.Payment, slip.NetworkRecovered, *other))
	case !other.Filled():
	case other.Taker:
		d.refill(s.Payer, &slip.Take{Ref: s.Ref, Maker: s.Payee, Offer: other.Ref, Asset: other.Asset, Amount: other.Amount, For: s.Asset}, s.Amount)
	default:
		d.refill(s.Payee, &slip.Take{Ref: other.Ref, Maker: s.Payer, Offer: s.Ref, Asset: s.Asset, Amount: s.Amount, For: other.Asset}, other.Amount)
	}
}

// takeFromOffer takes an amount out of a desk's offer. What that lacks is taken when the offer's note comes again.
func (d *Draft) takeFromOffer(desk format.Address, ref slip.Ref, sum uint64) {
	if o, found := load[Standing](d, OfferKey(desk, ref)); found && d.debit(o.Asset, amount{Lo: min(sum, o.Amount)}) {
		taken := min(sum, o.Amount)
		d.reduce(&o, taken)
		sum -= taken
	}
	if sum > 0 {
		d.add(goneKey(desk, ref), amount{Lo: sum})
	}
}

// refill makes a fill that has happened. No price, limit or balance can refuse it any more.
func (d *Draft) refill(taker format.Address, t *slip.Take, got uint64) {
	name := d.makersLeg(taker, t, got).Name()
	if d.get(refilledPrefix+string(name[:])) != nil { // by its other leg
		return
	}
	d.set(refilledPrefix+string(name[:]), []byte{1})
	if d.facts.inRoster(t.Maker) {
		d.takeFromOffer(t.Maker, t.Offer, got)
		d.payDesk(d.makersLeg(taker, t, got))
	} else {
		d.releaseEnded(t.Maker, slip.NetworkRecovered)
		d.closeRef(d.account(slip.WalletOf(t.Maker)), t.Maker, t.Offer) // or its order, if that comes again, would offer the whole once more
		a := d.exchange(t.Maker, t.For, got, t.Asset, t.Amount)
		d.enter(a, &t.Maker, saleOf(taker, t, got))
	}
	if d.facts.inRoster(taker) {
		d.add(goneKey(taker, fillName(t.Ref)), amount{Lo: t.Amount})
		d.payDesk(d.takersLeg(taker, t, got))
		return
	}
	a := d.exchange(taker, t.Asset, t.Amount, t.For, got)
	a.countSpent(d.facts.Now, t.Asset, t.Amount)
	v := &pastVerdict{order: bareFingerprint(taker, new(t.Order())), entry: a.Number + 1, got: got, paid: t.Amount}
	if _, decided := d.verdictOn(a, t.Ref); !decided {
		d.put(verdictKey(a.wallet, t.Ref), v)
	}
	d.loseGuard(a)
	d.conclude(a, taker, v, v.advice(t, t.Digest()))
}

// exchange books both legs in an account that the caller will store.
func (d *Draft) exchange(wallet format.Address, pays string, paid uint64, gets string, got uint64) *account {
	a := d.account(slip.WalletOf(wallet))
	d.add(arrearsKey(a.wallet, pays), amount{Lo: paid})
	d.collect(a, pays)
	if !d.addToAccount(a, gets, amount{Lo: got}) {
		d.suspend(a.wallet, gets, amount{Lo: got}, slip.ManyAssets)
	}
	return a
}

// A desk that has not listed its rows may have the only leg that is left of a fill. Money that has gone back to a desk
// cannot be taken again, and a refusal cannot be undone. So until it is heard, or has left, a teller does neither.

// mayHaveSold reports a desk's offer from before the recovery, of which such a fill may have taken some.
// A wallet's is released, since its account can have arrears.
func (d *Draft) mayHaveSold(o *Standing) bool {
	return o.Made > 0 && d.awaitsRows() && MayBeLost(o.At, d.reconciled().Mark) &&
		(o.Taker == format.Address{} || d.isUnheard(o.Taker) || d.isUnheard(o.Maker))
}

// mayHaveFilled reports a wallet's take that may be such a fill's, and so gets no verdict.
func (d *Draft) mayHaveFilled(t *slip.Take) bool {
	if !d.isUnheard(t.Maker) {
		return false
	}
	o, found := load[Standing](d, OfferKey(t.Maker, t.Offer))
	return !found || MayBeLost(o.At, d.reconciled().Mark)
}

// A recovery may have lost any list or cancel, so no offer outlasts it. It has ended once the chain has the mark.

// tidiedKey holds the mark whose offers a teller has released, less one if it has kept some for want of rows.
const tidiedKey = ReconciledKey + "e"

// HasOffersToTidy reports whether a teller may still have offers from before the last recovery. Its writer then calls Tidy for each maker, and EndTidying.
func (d *Draft) HasOffersToTidy() bool { return d.sum(tidiedKey).Lo < d.tidyUpTo() }

// EndTidying records that.
func (d *Draft) EndTidying() { d.setSum(tidiedKey, amount{Lo: d.tidyUpTo()}) }

func (d *Draft) tidyUpTo() uint64 {
	mark := uint64(d.reconciled().Mark)
	return mark - min(mark, uint64(flagIf(d.awaitsRows(), 1)))
}

// forgetOffers has a desk drop its records, which might never add up.
func (d *Draft) forgetOffers() {
	s := d.shelfOf(d.facts.Self)
	for _, ref := range s.refs {
		d.set(OfferKey(s.maker, ref), nil)
	}
	for _, key := range []string{MakerKey(slip.WalletOf(s.maker)), ListKey(s.maker)} {
		if d.get(key) != nil {
			d.set(key, nil)
		}
	}
}
