package economy

import (
	"slices"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/seal"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/money"
)

// retailStart puts a midnight in the middle of a run.
const retailStart = 22*time.Hour + 11*time.Minute

// deskLimits are those of the first desk.
var deskLimits = []slip.Limit{{Asset: "USD", Payment: 200, Day: 600}, {Asset: "EUR", Payment: 150, Day: slip.Unlimited}}

// An allowance is the oracle's record of what a payer may still pay.
type allowance struct {
	slip.Controls
	day   time.Time
	spent sums
}

// take reports whether a payment is allowed, and counts it if it was made.
func (a *allowance) take(now slip.Time, asset string, amount uint64, made bool) bool {
	day, spent := time.UnixMilli(int64(now)).Truncate(24*time.Hour), sums{}
	if !day.After(a.day) {
		day, spent = a.day, a.spent
	}
	fits := len(a.Limits) == 0 || slices.ContainsFunc(a.Limits, func(l slip.Limit) bool {
		return l.Asset == asset && amount <= l.Payment && uint64(spent[asset])+amount <= l.Day
	})
	if made && len(a.Limits) > 0 {
		spent.add(asset, int64(amount))
		a.day, a.spent = day, spent
	}
	return fits && !a.Frozen
}

// control sets a wallet's controls, as its teller's keeper or as a forger. Several may be on their way.
func (e *economy) control() {
	wallet := pick(e, e.wallets[:3])
	home := e.homeOf(e.home, wallet.address)
	c := &slip.Control{Ref: e.newRef(home), Wallet: wallet.address}
	c.LimitsOnly = c.Ref[7]%2 == 0
	c.Version, c.Frozen = e.oracle.account(home, wallet.address).allowance.Version+1, e.chance(0.2)
	for _, asset := range assets {
		if e.chance(0.8) {
			c.Limits = append(c.Limits, slip.Limit{Asset: asset, Payment: 30 + e.rand.Uint64N(40), Day: 40 + e.rand.Uint64N(100)})
		}
	}
	c.Tag = money.ControlTag(seal.DeskOutputKey(e.net, pick(e, []*party{home, home, home, wallet}).key), e.agent.address, *c)
	e.post(&letter{from: e.agent, to: home, slip: c})
}

// spendAcrossMidnight has the first desk use up a new day's limit, and try again with a clock that is still in the day before.
// Few runs do either by chance.
func (e *economy) spendAcrossMidnight() {
	desk, limit := e.home.members[0], deskLimits[0]
	if desk.closed {
		return
	}
	e.depositAt(desk, limit.Asset, 2*limit.Day)
	e.quiesce()
	now := time.UnixMilli(int64(e.timeAt(desk)))
	e.now += now.Truncate(24 * time.Hour).Add(24*time.Hour + time.Second).Sub(now)
	pay := func() money.Verdict {
		batch := []money.Payment{{To: e.bank.address, Ref: e.newRef(desk), Asset: limit.Asset, Amount: limit.Payment}}
		return e.write(desk, step{batch: batch}, func(d *money.Draft) money.Verdict { return d.Pay(batch...) })
	}
	for range limit.Day/limit.Payment + 1 {
		e.counts["a desk's new day: "+pay().Reason.String()]++
	}
	desk.clock = -time.Minute
	e.counts["a desk's slow clock: "+pay().Reason.String()]++
	desk.clock = 0
	e.quiesce()
}

// stealAFrozenKey has a frozen wallet's key turn against its account.
func (e *economy) stealAFrozenKey() {
	thief := e.newParty("thief")
	home := e.homeOf(e.home, thief.address)
	thief.rests = true
	e.payACent(e.home, thief)
	e.quiesce()
	e.inquire(thief, e.home)
	freeze := &slip.Control{Ref: e.newRef(home), Wallet: thief.address, Controls: slip.Controls{Version: 1, Frozen: true}}
	freeze.Tag = money.ControlTag(seal.DeskOutputKey(e.net, home.key), e.agent.address, *freeze)
	e.post(&letter{from: e.agent, to: home, slip: freeze})
	e.quiesce()
	e.turnAgainst(thief, home)
}

// turnAgainst has a wallet's key join a treasury of its own, turn its credits down, and give its account up.
func (e *economy) turnAgainst(thief, home *party) {
	e.amend(e.sham, func(r *format.Roster) { r.Joined = append(r.Joined, thief.address) })
	e.sham.members = append(e.sham.members, thief)
	e.join(thief, e.sham)
	for _, r := range append(e.oracle.account(home, thief.address).paidIn, slip.Recall{Payer: thief.address, Payee: thief.address}) {
		e.commit(thief, &transition{outputs: []*letter{{from: thief, to: home, slip: &r, forged: true}}})
		e.quiesce()
	}
}

// evadesControls reports a note by which a controlled account's key, which is no member's, would move its money without an order.
func (j judge) evadesControls(s slip.Slip) bool {
	key := j.arrival.from
	if _, is := s.(*slip.Advice); is && j.arrival.note.Stamp.IsBounce() {
		key = j.arrival.to
	} else if r, is := s.(*slip.Recall); !is || j.arrival.stamp == nil || r.Payee != key.address {
		return false
	}
	if !j.p.keeps(key.address) || j.isColleague(key) {
		return false
	}
	a := j.account(j.p, key.address)
	if a.key != nil {
		j.e.counts["a replaced key's chain moves nothing"]++
	}
	return a.allowance.Frozen || len(a.allowance.Limits) > 0 || a.key != nil
}

func (j judge) movesNothing() {
	if j.verdict.Outcome != money.Read || len(j.outputs) > 0 {
		fail("controls broken", "%v's chain gets %+v", j.arrival.from, j.verdict)
	}
	j.e.counts["controls stop a key's chain"]++
}

func (j judge) control(c *slip.Control) {
	if c.Tag == money.ControlTag(j.facts.OutputKey, j.arrival.from.address, *c) {
		j.setControls(c)
	}
}

func (j judge) setControls(c *slip.Control) {
	a := &j.account(j.p, c.Wallet).allowance
	switch {
	case c.Version == a.Version+1:
		a.Controls = c.Controls
	case c.Version == a.Version && c.Frozen && !c.LimitsOnly && !a.Frozen:
		a.Frozen, a.Version = true, a.Version+1
	}
	if a.Frozen && j.facts.Account.Index(c.Wallet) < 0 && j.verdict.Reason != slip.Misrouted {
		j.endOffers(j.e.byAddress[c.Wallet], true)
	}
}

// checkControls judges the verdict on a new order.
func (j judge) checkControls(a *account, o *slip.Order, paid bool) {
	allowed := a.allowance.take(j.facts.Now, o.Asset, o.Amount, paid)
	barred := slices.Contains([]slip.Reason{slip.Frozen, slip.BarredAsset, slip.OverPaymentLimit, slip.OverDailyLimit}, j.verdict.Reason)
	if paid && !allowed || barred && allowed {
		fail("controls broken", "%v's order %+v gets %+v under %+v", a.holder, o, j.verdict, a.allowance)
	}
}

// A countedTake has counted against a desk's limits for a day.
type countedTake struct {
	slip.Order
	day time.Time
}

// uncount follows a return of a trade. What a take has not paid counts no more.
func (j judge) uncount(r *slip.Return) {
	for _, t := range j.counted {
		if r.Trade.Taker && t.Ref == r.Ref && r.By == j.p.address && t.day.Equal(j.e.limited.day) {
			j.e.limited.spent.add(t.Asset, int64(r.Trade.Amount)-int64(t.Amount))
		}
	}
}

// checkLimits judges a desk's payment.
func (j judge) checkLimits(asset string, amount uint64) {
	if len(j.facts.Limits) > 0 && !j.e.limited.take(j.facts.Now, asset, amount, true) {
		fail("controls broken", "%v pays %d %s under %+v", j.p, amount, asset, j.e.limited)
	}
}
