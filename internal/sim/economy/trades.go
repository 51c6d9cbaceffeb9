package economy

import (
	"slices"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/money"
)

// longestOffer is more than any offer lasts here, by any clock.
const longestOffer = 5 * time.Minute

// A deal is an offer or a take that a party has sent.
type deal struct {
	slip.Deal
	by       *party
	treasury *treasury
}

// trading is the state of the runs that have trades.
type trading struct {
	offers []deal
	deals  []deal // of wallets, which may repeat them
}

func (e *economy) actInTrades() {
	if e.chance(0.6) {
		pick(e, []func(){
			e.offer, e.offer, e.offer, e.takeOffer, e.takeOffer, e.takeOffer, e.takeOffer, e.takeOffer, e.takeOffer, e.repeatDeal, e.requote, e.requote,
			e.cancel, e.look, e.withdraw, e.forgeDeal, e.someExpire, e.tellerReceives, e.tellerReceives, e.tellerReceives, e.tellerReceives,
		})()
	}
}

// someTrader returns a wallet or a desk, mostly one that has money. It is nil if the treasury has no tellers yet.
func (e *economy) someTrader(t *treasury) *party {
	desks := slices.DeleteFunc(e.staying(t), func(p *party) bool { return p.rests })
	switch {
	case len(t.Tellers.Addresses) == 0:
		return nil
	case len(desks) == 0 || e.chance(0.5):
		return pick(e, e.wallets[:4])
	}
	return pick(e, desks)
}

func (e *economy) someTreasury() *treasury {
	return pick(e, []*treasury{e.home, e.home, e.home, e.abroad})
}

func (e *economy) soon(p *party) slip.Time { return e.timeAt(p) + slip.Time(2000+e.rand.IntN(60_000)) }

// fund tops up a trader that could not pay, since few deals would be made otherwise.
func (e *economy) fund(p *party, t *treasury, asset string) {
	desks := e.staying(t)
	switch {
	case p.treasury == t && p.balances.Of(asset).Cmp64(200) < 0:
		e.depositAt(p, asset, 500)
		e.hurry(p)
	case p.treasury == nil && len(desks) > 0 && e.oracle.account(e.homeOf(t, p.address), p.address).balances()[asset] < 60:
		if desk, batch := pick(e, desks), []money.Payment{{To: p.address, Ref: e.newRef(p), Asset: asset, Amount: 150}}; !desk.rests {
			e.fund(desk, t, asset)
			e.write(desk, step{batch: batch}, func(d *money.Draft) money.Verdict { return d.Pay(batch...) })
			e.hurry(e.homeOf(t, p.address))
		}
	}
}

// hurry mostly has a party receive at once.
func (e *economy) hurry(p *party) {
	if e.receives(p) && e.chance(0.7) {
		e.receive(p)
	}
}

func (e *economy) offer() {
	t := e.someTreasury()
	maker := e.someTrader(t)
	if maker == nil {
		return
	}
	i := e.rand.IntN(2)
	o := &slip.Offer{Ref: e.newRef(maker), Until: e.soon(maker), Asset: assets[i], Amount: 1 + e.rand.Uint64N(60), For: assets[1-i]}
	o.Price = slip.Price{Give: 1 + e.rand.Uint64N(5), Want: 1 + e.rand.Uint64N(5)}
	if maker.treasury == t {
		e.fill(o.Ref[:]) // as a desk's is, so that its start tells it from the others
		o.Amount *= 3
	}
	if e.chance(0.25) {
		o.Taker, o.Whole = e.someTrader(t).address, e.chance(0.5)
	}
	e.offers = append(e.offers, deal{o, maker, t})
	e.send(deal{o, maker, t})
}

// someOffer favours the latest, of which more are open.
func (e *economy) someOffer() (_ deal, _ *slip.Offer) {
	if len(e.offers) == 0 {
		return deal{}, nil
	}
	made := pick(e, e.offers[max(len(e.offers)-pick(e, []int{4, 8, 40}), 0):])
	return made, made.Deal.(*slip.Offer)
}

func (e *economy) takeOffer() {
	made, o := e.someOffer()
	if o == nil {
		return
	}
	taker := e.someTrader(made.treasury)
	if open := e.oracle.shares; len(open) > 0 && e.chance(0.8) { // few would find an offer by chance
		s := pick(e, open)
		made, o = deal{by: s.maker, treasury: s.teller.treasury}, &s.Offer
		for range 8 {
			taker = e.someTrader(made.treasury)
			if s.stamp == nil && taker.treasury != nil || s.stamp != nil && s.teller.keeps(taker.address) {
				break
			}
		}
	}
	if o.Taker != (format.Address{}) && e.chance(0.6) {
		taker = e.byAddress[o.Taker]
	}
	t := &slip.Take{Ref: e.newRef(taker), Maker: made.by.address, Offer: o.Ref, Asset: o.For, Amount: 1 + e.rand.Uint64N(25), For: o.Asset, Least: 1}
	if o.Whole && e.chance(0.6) {
		t.Amount = (o.Amount*o.Want + o.Give - 1) / o.Give
	}
	switch e.rand.IntN(12) {
	case 0, 1, 2, 3:
		t.Least = max(t.Amount*o.Give/o.Want, 1)
	case 4:
		t.For = t.Asset
	case 5:
		t.Asset = t.For
	}
	e.send(deal{t, taker, made.treasury})
	e.hurry(e.byAddress[money.PlaceOf(made.treasury.Tellers.Addresses, t.Maker, taker.address, made.by.treasury != nil)])
}

// send has a desk commit a deal, or a wallet try it.
func (e *economy) send(d deal) {
	if d.by.closed || d.by.heir != nil || d.by.rests {
		return
	}
	e.fund(d.by, d.treasury, d.Order().Asset)
	var guard *slip.Guard
	if d.by.treasury != d.treasury {
		guard = e.someGuard(&intent{wallet: d.by, teller: e.homeOf(d.treasury, d.by.address)})
	}
	switch terms := d.Deal.(type) {
	case *slip.Take:
		try := *terms
		try.Deadline, try.Guard = e.timeAt(d.by)+slip.Time(orderLife.Milliseconds()), guard
		d.Deal = &try
	case *slip.Offer:
		try := *terms
		try.Guard = guard
		d.Deal = &try
	}
	if d.by.treasury == d.treasury && e.chance(0.97) { // the rest are a member's orders
		e.write(d.by, step{deal: d.Deal}, func(draft *money.Draft) money.Verdict { return draft.Deal(d.Deal) })
		return
	}
	if d.by.treasury == nil {
		e.deals = append(e.deals, d)
	}
	e.post(&letter{from: d.by, to: e.homeOf(d.treasury, d.by.address), slip: d.Deal})
}

// repeatDeal has a wallet try a deal again, perhaps from a device that uses its id for other terms.
func (e *economy) repeatDeal() {
	if len(e.deals) == 0 {
		return
	}
	d := pick(e, e.deals[max(len(e.deals)-10, 0):])
	switch s := d.Deal.(type) {
	case *slip.Take:
		other := *s
		other.Least += e.rand.Uint64N(3) / 2
		d.Deal = &other
	case *slip.Offer:
		other := *s
		other.Want, other.Until = other.Want+e.rand.Uint64N(3)/2, e.soon(d.by)
		d.Deal = &other
	}
	e.send(d)
}

func (e *economy) requote() {
	if made, o := e.someOffer(); o != nil {
		e.change(made, money.Requote{Offer: o.Ref, Want: e.rand.Uint64N(6), Until: pick(e, []slip.Time{0, e.soon(made.by)})})
	}
}

func (e *economy) cancel() {
	switch made, o := e.someOffer(); {
	case o == nil:
	case made.by.treasury == nil:
		e.post(&letter{from: made.by, to: e.homeOf(made.treasury, made.by.address), slip: &slip.Cancel{Ref: e.newRef(made.by), Offer: o.Ref}})
	default:
		e.change(made, money.Requote{Offer: o.Ref, Cancel: true})
	}
}

func (e *economy) change(made deal, c money.Requote) {
	if desk := made.by; desk.treasury == made.treasury && !desk.closed && !desk.rests {
		e.write(desk, step{requote: &c}, func(d *money.Draft) money.Verdict { return d.Requote(c) })
	}
}

// withdraw has a desk that is leaving, or was recovered, end all its offers.
func (e *economy) withdraw() {
	for _, desk := range e.where(func(p *party) bool { return (p.recovered || p.heir != nil) && p.treasury != e.sham && !p.closed }) {
		if e.chance(0.3) {
			e.write(desk, step{requote: new(money.Requote)}, (*money.Draft).Withdraw)
		}
	}
}

func (e *economy) look() {
	if made, o := e.someOffer(); o != nil {
		asker := pick(e, []*party{made.by, e.someTrader(made.treasury), e.someTrader(made.treasury), e.forger})
		teller := money.PlaceOf(made.treasury.Tellers.Addresses, made.by.address, asker.address, made.by.treasury != nil)
		e.post(&letter{from: asker, to: e.byAddress[teller], slip: &slip.Look{Ref: e.newRef(asker), Maker: made.by.address}})
	}
}

// forgeDeal has a stranger send what only a desk or a teller may.
func (e *economy) forgeDeal() {
	made, o := e.someOffer()
	if o == nil || !e.chance(0.5) {
		return
	}
	from := pick(e, e.where(func(p *party) bool { return p.forges && !p.closed }))
	l := &letter{from: from, to: e.homeOf(made.treasury, made.by.address), forged: true}
	l.slip = pick(e, []slip.Slip{
		o, new(slip.List),
		&slip.Take{Ref: e.newRef(from), Deadline: e.soon(from), Maker: made.by.address, Offer: o.Ref, Asset: o.For, Amount: 5, For: o.Asset, Least: 1},
	})
	e.commit(from, &transition{outputs: []*letter{l}})
}

func (e *economy) tellerReceives() { e.hurry(pick(e, e.where((*party).isTeller))) }

func (e *economy) someExpire() { e.expire(pick(e, e.where((*party).isTeller))) }

// expire has a teller do its duties, after which no offer may be left that has ended.
func (e *economy) expire(teller *party) {
	if !e.receives(teller) {
		return
	}
	teller.roster = teller.treasury.Account
	for _, desk := range slices.Concat(teller.roster.Roster().Left, teller.roster.Roster().Joined) {
		e.write(teller, step{tidied: e.byAddress[desk]}, func(d *money.Draft) money.Verdict { return d.Tidy(money.MakerKey(slip.WalletOf(desk))) })
	}
	for _, key := range teller.keysOf(money.ExpiryTable) {
		if key < money.ExpiriesFrom(e.timeAt(teller)) {
			maker := e.where(func(p *party) bool { return key[len(money.ExpiriesFrom(0)):] == string(p.address[:len(slip.Wallet{})]) })
			e.write(teller, step{tidied: maker[0]}, func(d *money.Draft) money.Verdict { return d.Expire(key) })
		}
	}
	for _, w := range e.oracle.shares {
		if why := e.oracle.whyEnded(w, teller.roster, e.timeAt(teller)); w.teller == teller && why != "" &&
			(why != "its expiry" || w.stamp == nil || !e.hasListsToRead(teller)) {
			fail("stuck", "%v keeps %+v after %s", teller, w, why)
		}
	}
}

// endTrades lets every offer expire.
func (e *economy) endTrades() {
	e.quiesce()
	if e.Passes {
		e.oweLists()
		e.sendOwedLists()
		e.quiesce()
		e.oracle.checkPricesInForce()
	}
	e.now += longestOffer
	for _, teller := range e.where((*party).isTeller) {
		e.expire(teller)
	}
	e.quiesce()
	e.oracle.checkTradesSettled()
}
