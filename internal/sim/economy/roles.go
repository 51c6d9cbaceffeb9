package economy

import (
	"maps"
	"slices"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/seal"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/money"
)

// In a run with Config.Roles, some keys are paid as wallets and then become desks or banks. Those are its drifters.
// And each desk and wallet of the earlier release rests until its owner upgrades it.

func (e *economy) castRoles() {
	elders := e.where(func(p *party) bool { return p.elder })
	e.drifters = e.newParties("drifter ", 4)
	e.trust()
	for _, p := range e.drifters {
		desk := pick(e, elders)
		asset, amount := e.someAmount()
		desk.register[ledger.OwedKey(p.address, asset)] = codec.Encode(&ledger.Sum{Lo: amount})
		e.oracle.deposits[pot{e.home, asset}] += int64(amount)
		e.commit(desk, &transition{outputs: []*letter{{from: desk, to: p, plain: &seal.Content{From: desk.address, Asset: asset, Amount: amount}}}})
	}
	for _, p := range slices.Concat(elders, e.wallets, e.drifters) { // a key that has consumed a note can join no treasury
		p.rests = true
	}
}

func (e *economy) actInRoles() {
	p := pick(e, e.drifters)
	switch dice := e.rand.IntN(100); {
	case dice < 4:
		pick(e, slices.Concat(e.home.members[:5], e.wallets)).rests = false
	case dice < 6:
		e.changeRole(p)
	case dice < 7 && p.treasury == nil:
		e.inquire(p, pick(e, []*treasury{e.home, e.abroad}))
	case dice < 10:
		e.vacate(pick(e, e.where((*party).isTeller)))
	}
}

// changeRole takes a drifter one step on. As a desk, it leaves like any other.
func (e *economy) changeRole(p *party) {
	switch t := pick(e, []*treasury{e.home, e.home, e.abroad}); {
	case p.closed, e.home.IsFormerBank(p.address):
	case p.treasury != nil:
		if p.recovered {
			e.counts["a desk recovers again"]++
		}
		p.recovered, p.generation = true, p.generation+1
	case e.home.IsBank(p.address):
		e.amend(e.home, func(r *format.Roster) { r.RemoveBank(p.address) })
	case !p.rests || p.number > 0 || e.chance(0.25):
		p.rests = false
		e.amend(e.home, func(r *format.Roster) { r.AddBank(p.address) })
	default:
		p.rests = false
		e.amend(t, func(r *format.Roster) { r.Joined = append(r.Joined, p.address) })
		t.members = append(t.members, p)
		e.join(p, t)
	}
}

// vacate has a teller look after the accounts of the keys that can give no order.
func (e *economy) vacate(teller *party) {
	for _, key := range e.draft(teller).facts.Orderless() {
		e.write(teller, step{vacated: e.byAddress[key]}, func(d *money.Draft) money.Verdict { return d.Vacate(key) })
	}
}

// vacatedAccount enters that. The sum of all money shows whether it went anywhere.
func (j judge) vacatedAccount() {
	a := j.account(j.p, j.vacated.address)
	final := a.balances()
	switch {
	case j.verdict.Outcome == money.Read:
		return
	case j.p.treasury.IsFormerBank(a.holder.address):
		j.e.counts["a former bank's account is suspended"]++
		j.takeAll(a)
		return
	case !a.holder.closed:
		fail("wrong account", "%v empties that of %v", j.p, a.holder)
	case !a.open:
		final = a.swept
	}
	j.e.counts["a leaver's account is "+j.verdict.Outcome.String()]++
	for _, asset := range slices.Sorted(maps.Keys(final)) {
		next := maps.Clone(a.balances())
		next.add(asset, -final[asset])
		a.history = append(a.history, next)
	}
	a.swept = sums{}
}

func (j judge) takeAll(a *account) {
	j.endOffers(a.holder, true)
	for _, asset := range slices.Sorted(maps.Keys(a.balances())) {
		j.move(a, slip.TakenBack, asset, -a.balances()[asset])
		a.givenUp = true
	}
	a.swept = sums{}
}

// paidToOwner judges the orders that a teller gives in a recovered desk's place.
func (j judge) paidToOwner(a *account) {
	for _, asset := range slices.Sorted(maps.Keys(a.balances())) {
		a.open, a.latest = true, a.latest+1
		j.move(a, slip.Paid, asset, -a.balances()[asset])
	}
	if !a.open {
		j.inquiry(a)
	}
	if slices.ContainsFunc(j.outputs, func(l *letter) bool { return l.to != a.holder }) {
		fail("wrong route", "%v pays %v's account to another", j.p, a.holder)
	}
}
