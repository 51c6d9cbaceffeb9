package economy

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"

	"noterelay.example/noterelay/internal/books"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/money"
)

// An auditor closes the home treasury's books again and again, while all else goes on. Each member answers at a time of its own.

const (
	foldEvery = 4
	// provedEvery is the part of the seeds whose closes are also hidden, proved and verified. That takes as long as many runs.
	provedEvery = 99
)

// closes is the auditor's state.
type closes struct {
	rand     *rand.Rand // of its own, so that closing changes no run
	open     *closing
	last     map[*party]*books.Cut // of the desks that have left
	openings map[*party]sums       // as the last close found them
}

// A closing is one close, with what was true at its root.
type closing struct {
	call  *books.Call
	total sums
	owed  map[*party]ledger.Balances // to wallets
	due   map[*party]sums            // and with what was on its way to a teller
	cuts  map[*party]*books.Cut
}

// recordFlows ends a draft as a writer does.
func (p *party) recordFlows(t *transition) {
	if t.Draft != nil {
		t.RecordFlows(p.number+1, foldEvery)
	}
}

// keepPage keeps what a member would read back from its chain.
func (p *party) keepPage(t *transition) {
	p.pages = append(p.pages, page{p.number, t.Edits[money.PageKey(p.number)]})
}

type page struct {
	number uint64
	value  []byte
}

func (e *economy) tendClose() {
	c := &e.closes
	if c.open != nil && c.open.call.Account.Version() < e.home.Version() {
		c.open = nil
	}
	if c.open == nil && (e.calm || c.rand.IntN(20) == 0) {
		c.open = e.beginClose()
		e.closeAfterLoss(c.open)
	}
	if c.open == nil {
		return
	}
	members := c.open.call.Members()
	for _, member := range members {
		if p := e.byAddress[member]; c.open.cuts[p] == nil && (e.calm || c.rand.IntN(10) == 0) {
			e.answerClose(c.open, p)
		}
	}
	if len(c.open.cuts) == len(members) {
		e.judgeClose(c.open)
		c.open = nil
	}
}

func (e *economy) beginClose() *closing {
	k := &closing{
		call:  &books.Call{Account: *e.home.Account, Root: format.Root{Account: e.home.id}, Opened: assets},
		total: e.oracle.trueTotal(e.home), owed: map[*party]ledger.Balances{}, due: map[*party]sums{}, cuts: map[*party]*books.Cut{},
	}
	for _, partition := range e.home.Partitions {
		p := e.byAddress[partition]
		k.call.Root.Leaves, k.owed[p] = append(k.call.Root.Leaves, e.leafOf(p)), e.debtsOf(p)
		if p.isTeller() {
			k.owed[p] = p.balances
		}
		k.due[p] = sumsOf(k.owed[p])
		for _, l := range e.lettersFor(p) {
			for _, w := range l.worth {
				if p.isTeller() && w.treasury == e.home {
					k.due[p].add(w.asset, w.amount)
				}
			}
		}
	}
	return k
}

func (e *economy) leafOf(p *party) format.Leaf {
	if p.treasury != e.home {
		return format.Leaf{Partition: p.address}
	}
	return format.Leaf{Partition: p.address, Number: p.number}
}

// trueTotal returns a treasury's deposits, less its payouts and what was written off.
func (o *oracle) trueTotal(t *treasury) sums {
	total := sums{}
	for _, asset := range assets {
		total.add(asset, o.deposits[pot{t, asset}]-o.payouts[pot{t, asset}])
	}
	for _, p := range t.members {
		for _, key := range p.keysOf(ledger.PaidOutPrefix) {
			for _, w := range o.worthOfRecord(p, key, p.register[key]) {
				total.add(w.asset, -w.amount)
			}
		}
	}
	for _, l := range o.e.moving {
		estate, is := l.slip.(*slip.Estate)
		for i := 0; is && l.from.treasury == t && i < len(estate.Payouts); i++ {
			if asset, is := writtenOff(ledger.PaidOutPrefix + estate.Payouts[i].Key); is {
				total.add(asset, -int64(estate.Payouts[i].Sum.Lo))
			}
		}
	}
	return total
}

func (e *economy) debtsOf(p *party) (debts ledger.Balances) {
	for _, key := range p.keysOf(ledger.OwedPrefix) {
		for _, w := range e.oracle.worthOfRecord(p, key, p.register[key]) {
			_ = debts.Credit(w.asset, uint64(w.amount)) // they are few, and small
		}
	}
	return debts
}

func (e *economy) answerClose(k *closing, p *party) {
	if slices.ContainsFunc(e.lettersFor(p), func(l *letter) bool { _, stamp := placeOf(l); return k.call.Covers(stamp) }) {
		return
	}
	k.cuts[p] = e.cutOf(k, k.call, p)
}

func (e *economy) cutOf(k *closing, call *books.Call, p *party) *books.Cut {
	cut := e.readFlows(p, books.NewCut(call, p.address))
	for _, later := range p.pages {
		if later.number > k.call.Leaf(p.address).Number {
			cut.TakeBack(money.FlowsIn(e.home.Account, money.PageKey(later.number), later.value))
		}
	}
	cut.Owe(k.owed[p])
	return cut
}

func (e *economy) readFlows(p *party, cut *books.Cut) *books.Cut {
	for _, key := range p.keysOf(money.FlowTable) {
		cut.Add(money.FlowsIn(e.home.Account, key, p.register[key]))
	}
	cut.Open(e.debtsOf(p))
	return cut
}

func (e *economy) leaveLastAnswer(desk *party) {
	if desk.treasury == e.home {
		e.closes.last[desk] = e.readFlows(desk, books.LastCut(e.home.Account, e.leafOf(desk)))
	}
}

func whole(a books.Amount) int64 {
	n, err := strconv.ParseInt(a.String(), 10, 64)
	if err != nil {
		fail("wrong close", "it has the amount %v", a)
	}
	return n
}

// judgeClose holds the members' figures, in the clear, to the oracle's.
func (e *economy) judgeClose(k *closing) {
	e.counts["books closed"]++
	maps.Copy(k.cuts, e.closes.last)
	total, unmatched := sums{}, sums{}
	for _, p := range e.where(func(p *party) bool { return k.cuts[p] != nil }) {
		figures, counts := k.cuts[p].Figures()
		owed, opening := sums{}, sums{}
		for _, asset := range slices.Sorted(maps.Keys(figures)) {
			f := figures[asset]
			if spare := whole(f.Spare()); spare < 0 || p.closed && spare > 0 {
				fail("wrong close", "%v has %d %s to spare", p, spare, asset)
			}
			total.add(asset, whole(f.Spare())+whole(f.Owed))
			owed.add(asset, whole(f.Owed))
			opening.add(asset, whole(f.Opening))
			for other, gain := range f.Gains {
				unmatched.add(asset+" of "+min(p.name, e.byAddress[other].name)+" and "+max(p.name, e.byAddress[other].name), whole(gain))
			}
		}
		for _, n := range counts {
			unmatched.add(p.name+" to "+e.byAddress[n.Party].name, int64(n.Paid))
			unmatched.add(e.byAddress[n.Party].name+" to "+p.name, -int64(n.Got))
		}
		unexplained := slices.ContainsFunc(assets, func(asset string) bool { return opening[asset] < 0 || opening[asset] > p.inherited[asset] })
		if fixed, found := e.closes.openings[p]; found && !maps.Equal(opening, fixed) || !p.elder && unexplained {
			fail("wrong close", "%v has the opening position %v, after %v", p, opening, fixed)
		}
		e.closes.openings[p] = opening
		if !maps.Equal(owed, k.due[p]) {
			fail("wrong close", "%v owes wallets %v, and says %v", p, k.due[p], owed)
		}
	}
	if len(unmatched) > 0 || !e.oracle.abandoned && !maps.Equal(total, k.total) {
		fail("wrong close", "it totals %v, and should %v. These do not match: %v", total, k.total, unmatched)
	}
	if e.Seed%provedEvery == provedEvery/2 && (e.calm || e.counts["books proved"] == 0) {
		e.proveClose(k, total)
	}
}

// proveClose has the auditor come to the same total, from signed answers alone.
func (e *economy) proveClose(k *closing, want sums) {
	e.counts["books proved"]++
	checkVerdict(verdictOn(k.call, k.cuts), want)
}

func verdictOn(call *books.Call, cuts map[*party]*books.Cut) *books.Verdict {
	net, _ := format.NewNetwork("signing", 1, []format.Operator{{}}) // which the model's cannot do
	gathering := books.Gather(net, call, books.Openings{Free: []format.Address{{}}})
	for p, cut := range cuts {
		answer, err := cut.Answer(net, p.key)
		if err == nil {
			err = gathering.Add(answer)
		}
		if err != nil {
			fail("wrong verdict of a close", "%v: %v", p, err)
		}
	}
	return gathering.Verdict()
}

func checkVerdict(verdict *books.Verdict, want sums) {
	total := sums{}
	for _, t := range verdict.Totals {
		total.add(t.Asset, whole(t.Total))
	}
	blamesTheHonest := slices.ContainsFunc(verdict.Faults, func(f books.Fault) bool { return f.Kind != books.NoBank })
	if !verdict.IsClosed() || blamesTheHonest || !maps.Equal(total, want) {
		fail("wrong verdict of a close", "the total should be %v: %+v", want, verdict)
	}
}
