package economy

import (
	"maps"
	"slices"
	"time"

	"noterelay.example/noterelay/internal/format/seal"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/money"
)

// Money can add up and still be out of everyone's reach. So each run ends with every owner
// cashing out, by only the means that its programs have. The bank must then have it all back.

// cashOutRounds is more than the longest way takes: from a leaver's account or back to a payer's, to a desk's balance, and to the bank.
const cashOutRounds = 5

func (e *economy) cashOut() {
	e.limited.Limits = nil
	for _, t := range []*treasury{e.home, e.abroad} {
		for round := 0; len(e.unreturned(t)) > 0; round++ {
			if round == cashOutRounds {
				fail("stranded", "the bank lacks %v of %s's deposits, and its tellers keep %v", e.unreturned(t), t.Name, e.accountsIn(t))
			}
			e.now += claimPeriod + 2*time.Minute // more than any clock was ahead
			for _, p := range e.parties {
				e.emptyAccount(p, t)
			}
			e.quiesce()
			for _, desk := range e.staying(t) {
				e.emptyBalance(desk)
			}
			e.quiesce()
		}
	}
}

// unreturned is what a treasury's deposits come to, less its payouts, its suspense, and what no rule could save.
func (e *economy) unreturned(t *treasury) sums {
	o, rest := e.oracle, sums{}
	excuse := func(all []worth) {
		for _, w := range all {
			if w.treasury == t {
				rest.add(w.asset, -w.amount)
			}
		}
	}
	for _, asset := range assets {
		rest.add(asset, o.deposits[pot{t, asset}]-o.payouts[pot{t, asset}])
	}
	for _, p := range t.members {
		abandoned := p.closed && p.heir == nil
		for key, value := range p.register {
			if _, dismissed := writtenOff(key); abandoned || dismissed || key[:1] == money.SuspenseTable && !p.closed {
				excuse(o.worthOfRecord(p, key, value))
			}
		}
		for asset, amount := range sumsOf(p.balances) {
			if abandoned {
				rest.add(asset, -amount)
			}
		}
	}
	for _, l := range e.moving {
		if at, _ := placeOf(l); at == nil && o.abandoned {
			excuse(l.worth)
		}
	}
	for p, held := range e.accountsIn(t) {
		for asset, amount := range held {
			if p.treasury == e.sham && !p.closed { // it never reads its notes
				rest.add(asset, -amount)
			}
		}
	}
	return rest
}

// accountsIn returns what a treasury's tellers keep for each key that has anything.
func (e *economy) accountsIn(t *treasury) map[*party]sums {
	all := map[*party]sums{}
	for name, a := range e.oracle.accounts {
		if name.teller.treasury == t && len(a.balances()) > 0 {
			all[a.holder] = a.balances()
		}
	}
	return all
}

func (e *economy) emptyBalance(desk *party) {
	for _, b := range slices.Clone(desk.balances) {
		if batch := []money.Payment{{To: e.bank.address, Ref: e.newRef(desk), Asset: b.Asset, Amount: b.Amount.Lo}}; b.Amount.Lo > 0 {
			e.write(desk, step{batch: batch}, func(d *money.Draft) money.Verdict { return d.Pay(batch...) })
		}
	}
}

// emptyAccount has whoever can move a key's money at its teller do so.
func (e *economy) emptyAccount(p *party, t *treasury) {
	teller := e.homeOf(t, p.address)
	a, payee := e.oracle.account(teller, p.address), e.bank
	switch member := p.treasury == t && !p.closed; {
	case len(a.balances()) == 0:
		return
	case a.allowance.Frozen || len(a.allowance.Limits) > 0:
		c := &slip.Control{Ref: e.newRef(teller), Wallet: p.address, Controls: slip.Controls{Version: a.allowance.Version + 1}}
		c.Tag = money.ControlTag(seal.DeskOutputKey(e.net, teller.key), e.agent.address, *c)
		e.post(&letter{from: e.agent, to: teller, slip: c})
		return
	case member && p.recovered:
		e.counts["a recovered desk fetches its account"]++
		e.write(p, step{}, func(d *money.Draft) money.Verdict { return d.Recall(p.address, slip.Ref{}) })
		return
	case member, t.IsBank(p.address):
		payee = p
	case p.treasury != nil, t.IsFormerBank(p.address): // it can give no order
		e.vacate(teller)
		e.recallAll(t, a)
		if e.oracle.abandoned && p.treasury != nil && p.treasury != t { // the desk that was to report it may be gone
			e.payACent(t, p)
		}
		return
	}
	for _, asset := range slices.Sorted(maps.Keys(a.balances())) {
		// It has no guard, since a stale one would rightly be refused, round after round.
		order := &slip.Order{Ref: e.newRef(p), Deadline: e.timeAt(p) + slip.Time(orderLife.Milliseconds()), Payee: payee.address, Asset: asset, Amount: uint64(a.balances()[asset])}
		e.post(&letter{from: p, to: teller, slip: order})
	}
}

// payACent shows a teller that an address is another treasury's desk, as the manual advises.
func (e *economy) payACent(t *treasury, to *party) {
	desk := e.staying(t)[0]
	desk.policy.Senders = nil // or it might pay that desk straight
	e.depositAt(desk, "USD", 1)
	e.receive(desk)
	batch := []money.Payment{{To: to.address, Ref: e.newRef(desk), Asset: "USD", Amount: 1}}
	e.write(desk, step{batch: batch}, func(d *money.Draft) money.Verdict { return d.Pay(batch...) })
}

// recallAll has the payers of an account's unclaimed credits ask for them back.
func (e *economy) recallAll(t *treasury, a *account) {
	for _, name := range a.paidIn {
		switch c, payer := a.credits[name], e.byAddress[name.Payer]; {
		case c == nil, c.undone, a.open:
		case payer.treasury != t:
			e.post(&letter{from: payer, to: e.homeOf(t, name.Payer), slip: &name})
		case payer.closed:
			e.post(&letter{from: payer, to: e.homeOf(t, name.Payee), slip: &name})
		default:
			e.write(payer, step{}, func(d *money.Draft) money.Verdict { return d.Recall(name.Payee, name.Ref) })
		}
	}
}
