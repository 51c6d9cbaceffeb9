package economy

import (
	"cmp"
	"maps"
	"slices"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/money"
)

// tradeBooks is what the oracle knows of trades, from what the parties asked for and the order in which the tellers consumed it.
type tradeBooks struct {
	shares  []*share                // that are open, the oldest first
	listed  map[[2]*party][]*letter // all that a teller has had from a desk
	owed    []*slip.Return          // to desks, until a desk or its heir has credited that
	counted []countedTake           // that the limited desk has sent
	meant   map[slip.Ref]deal       // the offers that desks have not cancelled, at their latest prices
}

// A share is an offer at one teller. Its Amount is what is left.
type share struct {
	slip.Offer
	teller, maker *party
	stamp         *format.Stamp // nil for a wallet's
}

// quoteOf returns the maker's latest word that the teller has had. It is zero if that ends the offer.
func (o *oracle) quoteOf(s *share) slip.Quote {
	q, latest := slip.Quote{Want: s.Want, Until: s.Until}, s.stamp
	for _, l := range o.listed[[2]*party{s.teller, s.maker}] {
		if latest == nil || l.stamp.Number < latest.Number {
			continue
		}
		q, latest = slip.Quote{}, l.stamp
		for _, listed := range l.slip.(*slip.List).Quotes {
			if listed.Offer == s.Ref.Handle() {
				q = listed
			}
		}
	}
	return q
}

func (o *oracle) whyEnded(s *share, roster *format.Account, now slip.Time) string {
	switch q := o.quoteOf(s); {
	case roster.HasLeft(s.maker.address):
		return "its maker has left"
	case s.stamp == nil && roster.Index(s.maker.address) >= 0:
		return "its maker has become a desk"
	case q.Want == 0:
		return "the list that left it out"
	case now > q.Until:
		return "its expiry"
	}
	return ""
}

// whyReleased is whyEnded, except that a desk's offer outlasts its expiry while its teller has lists to read.
func (j judge) whyReleased(s *share) string {
	why := j.whyEnded(s, j.facts.Account, j.facts.Now)
	if why == "its expiry" && s.stamp != nil && j.facts.ListsRead > 0 {
		j.e.counts["an expiry waits for a list"]++
		return ""
	}
	return why
}

func (j judge) shareOf(maker format.Address, ref slip.Ref) *share {
	if i := slices.IndexFunc(j.shares, func(s *share) bool { return s.teller == j.p && s.maker.address == maker && s.Ref == ref }); i >= 0 {
		return j.shares[i]
	}
	return nil
}

func (j judge) sharesOf(maker *party) []*share {
	return slices.DeleteFunc(slices.Clone(j.shares), func(s *share) bool { return s.teller != j.p || s.maker != maker })
}

func (j judge) reduce(s *share, less uint64) {
	s.Amount -= less
	j.shares = slices.DeleteFunc(j.shares, func(s *share) bool { return s.Amount == 0 })
}

// owe enters money that a desk must get by a return.
func (j judge) owe(desk, other *party, ref slip.Ref, asset string, amount uint64, trade slip.Trade) {
	j.owed = append(j.owed, &slip.Return{Payment: slip.Payment{Payer: desk.address, Payee: other.address, Ref: ref, Asset: asset, Amount: amount}, Trade: &trade})
}

func (o *oracle) placeOfOwed(r *slip.Return) int {
	return slices.IndexFunc(o.owed, func(owed *slip.Return) bool { return owed.Payment == r.Payment && *owed.Trade == *r.Trade })
}

// checkLegs follows a step. A desk gets the money of trades only by the returns that it is owed, and those only once.
func (j judge) checkLegs() {
	for _, l := range j.outputs {
		if r, is := l.slip.(*slip.Return); is && r.Trade != nil && j.placeOfOwed(r) < 0 {
			fail("both or neither", "%v sends %+v with %+v, which nobody is owed", j.p, r, r.Trade)
		}
	}
	if j.arrival == nil || j.verdict.Outcome != money.Credited && j.verdict.Outcome != money.Suspended {
		return
	}
	if r, is := j.arrival.slip.(*slip.Return); is && r.Trade != nil {
		i := j.placeOfOwed(r)
		if i < 0 {
			fail("both or neither", "%v gets %+v again", j.p, r)
		}
		j.owed = slices.Delete(j.owed, i, i+1)
		j.uncount(r)
	}
}

func (j judge) releaseShare(s *share) {
	if s.stamp != nil {
		j.owe(s.maker, j.p, s.Ref, s.Asset, s.Amount, slip.Trade{})
	} else {
		j.move(j.account(j.p, s.maker.address), slip.Released, s.Asset, int64(s.Amount))
	}
	j.e.counts[map[bool]string{false: "a release", true: "a release is held"}[s.maker.full]]++
	j.reduce(s, s.Amount)
}

// endOffers releases those of a maker's that have ended, or all.
func (j judge) endOffers(maker *party, all bool) {
	for _, s := range j.sharesOf(maker) {
		if all || j.whyReleased(s) != "" {
			j.releaseShare(s)
		}
	}
}

// traded judges a note about trades at a teller, and reports whether it is one.
func (j judge) traded() bool {
	from, byDesk := j.arrival.from, j.arrival.stamp != nil && j.isColleague(j.arrival.from)
	switch s := j.arrival.slip.(type) {
	case slip.Deal:
		if byDesk {
			j.desksDeal(s)
		} else if j.arrival.stamp != nil {
			if j.verdict.Outcome == money.Credited || j.verdict.Outcome == money.Paid {
				fail("forgery credited", "%v believes %v", j.p, from)
			}
		} else if a := j.admitted(); a != nil {
			j.walletsDeal(a, s)
		}
	case *slip.List:
		if pair := [2]*party{j.p, from}; byDesk {
			isLatest := !slices.ContainsFunc(j.listed[pair], func(l *letter) bool { return l.stamp.Number > j.arrival.stamp.Number })
			j.listed[pair] = append(j.listed[pair], j.arrival.letter)
			if isLatest {
				j.endOffers(from, false)
			}
		}
	case *slip.Cancel:
		if a := j.admitted(); a != nil {
			j.cancelled(a, s)
		}
	case *slip.Look:
		j.looked(s)
	default:
		return false
	}
	return true
}

func (j judge) desksDeal(d slip.Deal) {
	desk, made := j.arrival.from, j.verdict.Outcome == money.Credited
	if t, isTake := d.(*slip.Take); isTake {
		got, bar := j.match(desk, t)
		j.checkAllowed(made, bar)
		if made {
			most := t.Amount
			t = j.atCost(t)
			if t.Amount < most {
				j.owe(desk, j.p, t.Ref, t.Asset, most-t.Amount, slip.Trade{})
				j.e.counts["a desk gets change"]++
			}
			j.filled(desk, t, got)
			j.owe(desk, j.e.byAddress[t.Maker], t.Ref, t.For, got, slip.Trade{Taker: true, Ref: t.Offer, Asset: t.Asset, Amount: t.Amount})
		} else {
			j.owe(desk, j.e.byAddress[t.Maker], t.Ref, t.Asset, t.Amount, slip.Trade{Taker: true, Ref: t.Offer})
		}
		return
	}
	s := &share{*d.(*slip.Offer), j.p, desk, j.arrival.stamp}
	j.checkAllowed(made, j.whyReleased(s))
	j.shares = append(j.shares, s)
	if !made {
		j.releaseShare(s)
	}
}

func (j judge) checkAllowed(made bool, bar string) {
	byControls := slices.Contains([]slip.Reason{slip.Frozen, slip.BarredAsset, slip.OverPaymentLimit, slip.OverDailyLimit, slip.PaidSince}, j.verdict.Reason)
	if made && bar != "" {
		fail("dealt what it must refuse", "%v, in spite of %s", j.arrival.letter, bar)
	} else if !made && bar == "" && !byControls {
		fail("false verdict", "%v gets %+v", j.arrival.letter, j.verdict)
	}
}

// match returns what a take must get, or what bars it.
func (j judge) match(taker *party, t *slip.Take) (got uint64, bar string) {
	s := j.shareOf(t.Maker, t.Offer)
	if s == nil {
		return 0, "the offer's end"
	} else if why := j.whyEnded(s, j.facts.Account, j.facts.Now); why != "" {
		return 0, why
	}
	got = t.Amount * s.Give / j.quoteOf(s).Want
	for _, c := range []struct {
		bars bool
		bar  string
	}{
		{j.facts.Now > t.Deadline, "its deadline"},
		{t.Asset != s.For || t.For != s.Asset, "its assets"},
		{taker == s.maker || s.stamp == nil && j.arrival.stamp == nil || s.Taker != format.Address{} && s.Taker != taker.address, "its taker"},
		{got < t.Least, "its least"},
		{got > s.Amount, "what is left"},
		{s.Whole && got != s.Amount, "the offer being whole"},
		{j.account(j.p, t.Maker).mailbox().full, "a full mailbox"},
	} {
		if c.bars {
			return 0, c.bar
		}
	}
	return got, ""
}

// atCost returns a take with the least amount that buys as much.
func (j judge) atCost(t *slip.Take) *slip.Take {
	cheap := *t
	if s := j.shareOf(t.Maker, t.Offer); s != nil && j.whyEnded(s, j.facts.Account, j.facts.Now) == "" {
		want := j.quoteOf(s).Want
		for got := t.Amount * s.Give / want; got > 0 && (cheap.Amount-1)*s.Give/want == got; {
			cheap.Amount--
		}
	}
	return &cheap
}

// filled enters the maker's side of a fill.
func (j judge) filled(taker *party, t *slip.Take, got uint64) {
	s, trade := j.shareOf(t.Maker, t.Offer), slip.Trade{Ref: t.Ref, Asset: t.For, Amount: got}
	role := map[bool]string{false: "a desk", true: "a wallet"}
	j.e.counts[role[j.arrival.stamp == nil]+" fills "+role[s.stamp == nil]+"'s offer"]++
	j.reduce(s, got)
	if s.stamp != nil {
		j.owe(s.maker, taker, s.Ref, t.Asset, t.Amount, trade)
	} else if advice := j.move(j.account(j.p, t.Maker), slip.Sold, t.Asset, int64(t.Amount)); *advice.Trade != trade || advice.Party != taker.address {
		fail("false advice", "%v is told %+v of %+v", s.maker, advice, t)
	}
}

func (j judge) walletsDeal(a *account, d slip.Deal) {
	o, made := d.Order(), j.verdict.Outcome == money.Paid
	v, repeat := a.verdicts[o.Ref]
	switch {
	case repeat && made:
		fail("an id dealt twice", "%v's %v", a.holder, o.Ref)
	case repeat && v.terms != slip.TermsOf(d) && v.terms != slip.Terms{}:
		v = verdict{reason: slip.OtherTerms}
	case !repeat:
		v = j.newDeal(a, d, made)
	}
	event := slip.Offered
	if v.reason != slip.None {
		event = slip.Refused
	} else if v.got > 0 {
		event = slip.Traded
	}
	advice := j.told(a, event, v.entry)
	hasOtherLegs := v.got > 0 && (advice.Trade.Amount != v.got || advice.Amount.Lo != v.paid)
	if advice.Reason != v.reason || advice.Repeat != repeat || !advice.Decides(d) || hasOtherLegs {
		fail("false verdict", "%v is told %+v, and the verdict is %+v", a.holder, advice, v)
	}
}

func (j judge) newDeal(a *account, d slip.Deal, made bool) verdict {
	o, bar := d.Order(), ""
	v := verdict{terms: slip.TermsOf(d), reason: j.verdict.Reason, entry: a.number() + 1, at: j.facts.Now}
	t, isTake := d.(*slip.Take)
	if isTake {
		t = j.atCost(t)
		o = t.Order()
	}
	switch roster := j.facts.Account; {
	case roster.Index(a.holder.address) >= 0, roster.EverBank(a.holder.address), a.balances()[o.Asset] < int64(o.Amount):
		bar = "its account"
	case isTake:
		v.got, bar = j.match(a.holder, t)
	case j.facts.Now > o.Deadline, len(j.sharesOf(a.holder)) >= slip.MaxWalletOffers, o.Payee != format.Address{} && roster.Index(o.Payee) < 0:
		bar = "its terms"
	case j.facts.Now > slip.At(j.arrival.note.ID.Time())+slip.DealLife:
		bar = "its age"
	}
	j.checkAllowed(made, bar)
	j.checkControls(a, &o, made)
	j.checkGuard(a, &o, made)
	enter := func(asset string, amount int64) {
		next := maps.Clone(a.balances())
		next.add(asset, amount)
		a.history = append(a.history, next)
	}
	switch {
	case !made:
		v.got = 0
		enter(o.Asset, 0)
	case isTake:
		enter(o.Asset, -int64(o.Amount))
		enter(t.For, int64(v.got))
		v.paid = o.Amount
		j.filled(a.holder, t, v.got)
	default:
		enter(o.Asset, -int64(o.Amount))
		offer := *d.(*slip.Offer)
		offer.Guard = nil
		j.shares = append(j.shares, &share{Offer: offer, teller: j.p, maker: a.holder})
	}
	a.open, a.verdicts[o.Ref], a.latest = true, v, max(a.latest, o.Ref.Time())
	return v
}

func (j judge) cancelled(a *account, c *slip.Cancel) {
	var ended []slip.Offer
	_, decided := a.verdicts[c.Offer]
	if s := j.shareOf(a.holder.address, c.Offer); s != nil {
		ended = append(ended, s.Offer)
		j.releaseShare(s)
	} else if !decided && j.facts.Account.Index(a.holder.address) < 0 {
		j.e.counts["a cancel overtakes its offer"]++
		a.open, a.verdicts[c.Offer], a.latest = true, verdict{reason: slip.Cancelled, entry: a.number() + 1}, max(a.latest, c.Offer.Time())
		j.move(a, slip.Refused, "", 0)
	}
	j.checkAnswer(c.Ref, ended)
}

func (j judge) looked(l *slip.Look) {
	asker := j.arrival.from
	isDesk := j.facts.Account.Index(asker.address) >= 0
	isAdmitted := j.arrival.mandate != nil || !isDesk && j.p.keeps(asker.address)
	if isAdmitted && j.admitted() == nil || !isAdmitted && (asker.full || j.verdict.Reason == slip.Paced) {
		return
	}
	var open []slip.Offer
	for _, s := range j.sharesOf(j.e.byAddress[l.Maker]) {
		mayTake := (isDesk || s.stamp != nil) && (s.Taker == format.Address{} || s.Taker == asker.address)
		if o, q := s.Offer, j.quoteOf(s); j.whyEnded(s, j.facts.Account, j.facts.Now) == "" && (mayTake || asker == s.maker) {
			o.Want, o.Until = q.Want, q.Until
			open = append(open, o)
		}
	}
	j.checkAnswer(l.Ref, open)
}

func (j judge) checkAnswer(ref slip.Ref, want []slip.Offer) {
	if !slices.ContainsFunc(j.outputs, func(l *letter) bool {
		answer, is := l.slip.(*slip.Offers)
		return is && l.to == j.arrival.signer() && answer.Ref == ref && slices.Equal(answer.Offers, want)
	}) {
		fail("false answer", "%v does not tell %v of just %+v", j.p, j.arrival.from, want)
	}
}

// beganTrading judges a desk's deal, or its lists.
func (j judge) beganTrading() {
	if j.deal != nil {
		o := j.deal.Order()
		j.checkLimits(o.Asset, o.Amount)
		if _, isTake := j.deal.(*slip.Take); isTake && len(j.facts.Limits) > 0 {
			j.counted = append(j.counted, countedTake{o, j.e.limited.day})
		}
		j.balanceOf(j.p).add(o.Asset, -int64(o.Amount))
		if offer, is := j.deal.(*slip.Offer); is {
			j.meant[o.Ref] = deal{Deal: new(*offer), by: j.p}
		}
		return
	}
	maps.DeleteFunc(j.meant, func(ref slip.Ref, d deal) bool {
		return d.by == j.p && (*j.requote == money.Requote{} || j.requote.Cancel && j.requote.Offer == ref || j.p.register[money.OfferKey(j.p.address, ref)] == nil)
	})
	if d, open := j.meant[j.requote.Offer]; open {
		o := d.Deal.(*slip.Offer)
		o.Want, o.Until = cmp.Or(j.requote.Want, o.Want), cmp.Or(j.requote.Until, o.Until)
	}
	for _, l := range j.outputs {
		listed := slices.Clone(l.slip.(*slip.List).Quotes)
		for ref, d := range j.meant {
			if o := d.Deal.(*slip.Offer); d.by == j.p && (o.Taker == format.Address{} || l.to.keeps(o.Taker)) {
				i := slices.Index(listed, slip.Quote{Offer: ref.Handle(), Want: o.Want, Until: o.Until})
				if i < 0 {
					fail("false list", "%v lacks %+v", l, o)
				}
				listed = slices.Delete(listed, i, i+1)
			}
		}
		if len(listed) > 0 {
			fail("false list", "%v has %+v too", l, listed)
		}
	}
}

// checkOffers compares a teller's records of offers with the oracle's, and adds them to a total.
func (o *oracle) checkOffers(teller *party, total sums) {
	count := 0
	for _, s := range o.shares {
		if s.teller != teller {
			continue
		}
		var got money.Standing
		if codec.Decode(teller.register[money.OfferKey(s.maker.address, s.Ref)], &got) != nil || got.Amount != s.Amount {
			fail("wrong offer", "%v has %+v, and should have %+v", teller, got, s)
		}
		total.add(s.Asset, int64(s.Amount))
		count++
	}
	if keys := teller.keysOf(money.OfferTable); len(keys) != count {
		fail("wrong offer", "%v has %d, and should have %d", teller, len(keys), count)
	}
}

// checkTradesSettled holds once all offers have expired, and all is quiet.
func (o *oracle) checkTradesSettled() {
	if len(o.owed) > 0 && !o.abandoned {
		fail("both or neither", "%v never gets %+v", o.e.byAddress[o.owed[0].Payer], o.owed[0])
	}
	for _, p := range o.e.where(o.e.receives) {
		if left := p.keysOf(money.OfferTable, money.MakerTable, money.ExpiryTable); len(left) > 0 {
			fail("stuck", "%v still has %q", p, left)
		}
	}
}
