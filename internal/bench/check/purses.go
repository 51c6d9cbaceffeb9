package check

import (
	"cmp"
	"slices"

	"noterelay.example/noterelay/internal/bench/history"
)

// A change is one of a wallet's balance. Money counts as there from the earliest time at which it
// can have come, and as gone from the latest. So a sum below zero is sure to be an overdraft.
type change struct {
	at     history.Time
	amount int64
	by     *signed
}

// purses holds the changes of each wallet.
type purses map[history.Party][]change

func (p purses) add(wallet history.Party, c change) { p[wallet] = append(p[wallet], c) }

func (c *checker) spending(b booking) change {
	return change{b.in.certified.Add(c.rec.Skew), -int64(b.Amount), b.in}
}

func (c *checker) checkPurses(all purses) {
	for wallet, changes := range all {
		slices.SortFunc(changes, func(a, b change) int { return cmp.Or(cmp.Compare(a.at, b.at), cmp.Compare(b.amount, a.amount)) })
		var balance int64
		for _, next := range changes {
			balance += next.amount
			if balance < 0 {
				c.violate(Overspent, "%v took %d more from %v than that wallet had been paid by then", next.by.Step, -balance, wallet)
				break
			}
		}
	}
}

// checkRecalls lets a payout be taken back once, whole, after its period, and only from an account that is not open.
func (c *checker) checkRecalls(booked map[history.Entry][]booking, purses purses) {
	if len(booked[history.Recalled]) == 0 {
		return
	}
	payouts := map[history.Ref]booking{}
	for _, b := range booked[history.PaidOut] {
		payouts[b.Ref] = b
	}
	openings := map[history.Party][]booking{}
	for _, b := range booked[history.Opened] {
		openings[b.Wallet] = append(openings[b.Wallet], b)
	}
	for _, b := range booked[history.Recalled] {
		payout, found := payouts[b.Ref]
		delete(payouts, b.Ref)
		openedFirst := func(opening booking) bool { return c.precedes(opening.in, b.in) }
		switch {
		case !found || b.Ref == 0 || payout.Wallet != b.Wallet || payout.Amount != b.Amount:
			c.violate(WrongRecall, "%v took %d back from %v, and no such payout %x was left", b.Step, b.Amount, b.Wallet, b.Ref)
			continue
		case c.before(b.in.certified, payout.RecallFrom):
			c.violate(WrongRecall, "%v took payout %x back before %v", b.Step, b.Ref, payout.RecallFrom)
		case slices.ContainsFunc(openings[b.Wallet], openedFirst):
			c.violate(WrongRecall, "%v took payout %x back, after %v had opened its account", b.Step, b.Ref, b.Wallet)
		}
		purses.add(b.Wallet, c.spending(b))
	}
}

// precedes reports whether one commit surely came before another.
func (c *checker) precedes(t, u *signed) bool {
	if t.Partition == u.Partition {
		return t.Number < u.Number
	}
	return c.before(t.certified, u.At)
}
