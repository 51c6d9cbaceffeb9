package check

import (
	"cmp"
	"slices"

	"lukechampine.com/uint128"

	"noterelay.example/noterelay/internal/bench/history"
)

// A deal is all that was asked, told and booked of one take.
type deal struct {
	*payment
	least, told           uint64
	debited, bought, sold uint64
}

// checkTrades demands both legs of each take, or neither. The rules of payments have judged what it paid.
func (c *checker) checkTrades(payments map[history.Ref]*payment, booked map[history.Entry][]booking) {
	trades := map[history.Ref]*deal{}
	for take := range c.rec.Takes.All() {
		if trades[take.Payment] == nil && payments[take.Payment] != nil {
			trades[take.Payment] = &deal{payment: payments[take.Payment], least: take.Least}
		}
		if t := trades[take.Payment]; t != nil && take.Got != 0 {
			if t.told != 0 && t.told != take.Got {
				c.violate(OutcomeChanged, "take %x of %v got %d in one try, and %d in another", take.Payment, t.Payer, t.told, take.Got)
				t.told = 0 // one of them is wrong, whichever came last
				continue
			}
			t.told = take.Got
		}
	}
	add := func(entry history.Entry, sum func(*deal) *uint64) {
		for _, b := range booked[entry] {
			if t := trades[b.Ref]; t != nil {
				*sum(t) += b.Amount
			}
		}
	}
	add(history.Debited, func(t *deal) *uint64 { return &t.debited })
	add(history.Bought, func(t *deal) *uint64 { return &t.bought })
	add(history.Sold, func(t *deal) *uint64 { return &t.sold })
	drained := map[history.Party]bool{}
	for mailbox := range c.rec.Drained.All() {
		drained[*mailbox] = true
	}
	for id, t := range trades {
		c.checkLegs(id, t, drained[t.To])
	}
	c.checkPrices(trades, booked[history.Bought])
	c.checkHoldings(booked)
}

func (c *checker) checkLegs(id history.Ref, t *deal, makerDrained bool) {
	switch {
	case t.debit == nil && t.mayBeDebited:
	case (t.debited > 0) != (t.bought > 0):
		c.violate(OneLeg, "for take %x, %v paid %d and got %d", id, t.Payer, t.debited, t.bought)
	case t.debited == 0: // a credit or a saved outcome then breaks a rule of payments
	case t.credited < t.debited && makerDrained:
		c.violate(OneLeg, "for take %x, %v paid %d, and the maker %v got %d", id, t.Payer, t.debited, t.To, t.credited)
	case t.credited > 0 && t.sold != t.bought:
		c.violate(OneLeg, "for take %x, the maker %v gave %d, and %v got %d", id, t.To, t.sold, t.Payer, t.bought)
	case t.debited > t.Amount || t.credited > t.debited || t.bought < t.least:
		c.violate(WrongPrice, "take %x of %v asked at least %d for %d, and got %d for %d", id, t.Payer, t.least, t.Amount, t.bought, t.debited)
	case t.told != 0 && t.told != t.bought:
		c.violate(WrongPrice, "take %x of %v got %d, and was told %d", id, t.Payer, t.bought, t.told)
	default:
		c.report.Checked.Trades++
	}
}

// checkPrices follows each teller through a maker's quotes. It may be late to one, or skip some, but never goes back.
func (c *checker) checkPrices(trades map[history.Ref]*deal, fills []booking) {
	quotes := map[history.Party][]*history.Quote{}
	for q := range c.rec.Quotes.All() {
		quotes[q.Maker] = append(quotes[q.Maker], q)
	}
	for _, list := range quotes {
		slices.SortFunc(list, func(a, b *history.Quote) int { return cmp.Compare(a.From, b.From) })
	}
	slices.SortFunc(fills, func(a, b booking) int { return cmp.Or(cmp.Compare(a.Number, b.Number), cmp.Compare(a.Index, b.Index)) })
	reached := map[[2]history.Party]int{} // the earliest quote that a teller can be at
	for _, b := range fills {
		t := trades[b.Ref]
		if t == nil {
			continue
		}
		place := [2]history.Party{b.Partition, t.To}
		ahead := slices.IndexFunc(quotes[t.To][reached[place]:], func(q *history.Quote) bool {
			return !c.before(b.in.certified, q.From) && t.isPricedBy(q, b.Amount)
		})
		if ahead < 0 {
			c.violate(WrongPrice, "%v gave %d for the %d of take %x, which was not a price of %v then", b.Step, b.Amount, t.Amount, b.Ref, t.To)
		}
		reached[place] += max(ahead, 0)
	}
}

// isPricedBy reports whether the take got all that its amount buys, and paid only what that costs.
func (t *deal) isPricedBy(q *history.Quote, got uint64) bool {
	buys := func(paid uint64) bool { return uint128.From64(paid).Mul64(q.Give).Div64(q.Want).Equals64(got) }
	return q.Want > 0 && buys(t.Amount) && (t.debited == 0 || buys(t.debited) && !buys(t.debited-1))
}

// checkHoldings wants a wallet's account to have all that it has bought, and no more. No wallet spends that asset.
func (c *checker) checkHoldings(booked map[history.Entry][]booking) {
	bought, holds := map[history.Party]uint64{}, map[history.Party]uint64{}
	for _, b := range booked[history.Bought] {
		bought[b.Wallet] += b.Amount
	}
	for _, b := range booked[history.Holds] {
		holds[b.Wallet] = max(holds[b.Wallet], b.Amount)
	}
	for wallet, sum := range bought {
		if holds[wallet] != sum {
			c.violate(OneLeg, "%v has bought %d in all, and its account holds %d", wallet, sum, holds[wallet])
		}
	}
}
