package check

import (
	"slices"

	"noterelay.example/noterelay/internal/bench/history"
)

// checkBalances checks each commit's sums against the amounts that the senders recorded.
func (c *checker) checkBalances() {
	if c.rec.Opaque {
		return
	}
	for _, ch := range c.chains {
		number, balances := ch.start.Number, ch.start.Balances
		for _, l := range ch.sorted {
			follows := l.Number == number+1
			switch {
			case l.Number <= ch.start.Number:
			case l.body != nil:
				c.checkAccepted(l.body)
				if follows {
					c.checkBalance(balances, l.body)
				}
				number, balances = l.Number, l.body.Balances
			case follows && l.known():
				number++
			}
		}
	}
}

func (c *checker) checkAccepted(t *signed) {
	var worth history.Sums
	discarded := setOf(t.Discarded)
	for i, n := range t.spent {
		if n != nil && !discarded[t.Consumed[i]] {
			worth.Credit(n.Asset, n.Amount)
		}
	}
	if !worth.Equal(t.Accepted) {
		c.violate(Balance, "%v accepted %v for notes that were sent as %v", t.Step, t.Accepted, worth)
	}
}

func (c *checker) checkBalance(before history.Sums, t *signed) {
	want := slices.Clone(before)
	want.Add(t.Accepted...)
	for i := range t.Outputs {
		want.Sub(amountOf(&t.Outputs[i]))
	}
	if !want.Equal(t.Balances) {
		c.violate(Balance, "%v leaves %v, and its notes leave %v", t.Step, t.Balances, want)
	}
}

func amountOf(n *history.Note) history.Sum { return history.Sum{Asset: n.Asset, Low: n.Amount} }

// A ledger follows an account's value from root to root.
type ledger struct {
	owned    history.Sums   // what it began with and took in, less what it paid out or discarded
	inFlight history.Sums   // paid by one of its partitions to another, and not yet consumed
	balances []history.Sums // as each partition's writer states them
}

func (g *ledger) pay(n *history.Note, internal bool) {
	if internal {
		g.inFlight.Add(amountOf(n))
	} else {
		g.owned.Sub(amountOf(n))
	}
}

func (g *ledger) consume(n *history.Note, internal, discarded bool) {
	if internal {
		g.inFlight.Sub(amountOf(n))
	} else {
		g.owned.Add(amountOf(n))
	}
	if discarded {
		g.owned.Sub(amountOf(n))
	}
}

// held adds up the balances and the notes in flight.
func (g *ledger) held() history.Sums {
	total := slices.Clone(g.inFlight)
	for _, b := range g.balances {
		total.Add(b...)
	}
	return total
}

// A debt is what one desk has paid one wallet of an asset, less what it has taken from that wallet.
type debt struct {
	desk, wallet history.Party
	asset        history.Asset
}

// checkBacking keeps each desk's debts a second time, from the senders' amounts alone. A
// return is an output like any other, so a payment that is sent back leaves its debt as it was.
func (s *sweep) checkBacking(t *signed) {
	for i := range t.Outputs {
		n := &t.Outputs[i]
		if _, colleague := s.place[n.To]; !colleague {
			s.owed[debt{t.Partition, n.To, n.Asset}] += int64(n.Amount)
		}
	}
	discarded := setOf(t.Discarded)
	for _, n := range t.spent {
		if n == nil || n.consumer != t || n.origin == nil || n.Amount == 0 {
			continue
		}
		if discarded[n.ID] {
			s.violate(Burned, "%v consumed note %v, a payment of %d, and neither credited it nor sent it on", t.Step, n.ID, n.Amount)
			continue
		}
		if _, colleague := s.payerOf(n); colleague {
			continue
		}
		d := debt{t.Partition, n.origin.Partition, n.Asset}
		s.owed[d] -= int64(n.Amount)
		if s.owed[d] < 0 {
			s.violate(Unbacked, "with note %v, %v took %d more from %v than that desk had paid it", n.ID, t.Step, -s.owed[d], d.wallet)
			s.owed[d] = 0
		}
	}
}
