package check

import (
	"noterelay.example/noterelay/internal/bench/history"
)

// A payment is all that was tried and booked under one idempotency key.
type payment struct {
	*history.Try
	saved, refused bool    // what its payer was told, at any time
	debit          *signed // the first commit that took it
	mayBeDebited   bool    // by a transition that is still in doubt
	credited       uint64  // by its shop
}

// A booking is one whose transition is committed.
type booking struct {
	*history.Booking
	in *signed
}

// checkMoney judges payments by their ids, and wallets by their balances.
func (c *checker) checkMoney() {
	payments, orders := map[history.Ref]*payment{}, map[history.Ref]*payment{}
	for try := range c.rec.Tries.All() {
		p := payments[try.Payment]
		if p == nil {
			p = &payment{Try: try}
			payments[try.Payment] = p
		}
		if try.Order != 0 {
			orders[try.Order] = p
		}
		p.saved = p.saved || try.Outcome == history.Saved
		p.refused = p.refused || try.Outcome == history.Refused
	}
	booked := c.committedBookings(payments)
	c.checkDebits(payments, booked[history.Debited])
	purses := purses{}
	c.checkCredits(orders, booked[history.Credited], purses)
	c.checkTrades(payments, booked)
	c.checkRecalls(booked, purses)
	for _, b := range booked[history.PaidOut] {
		purses.add(b.Wallet, change{b.in.At, int64(b.Amount), b.in})
	}
	c.checkPurses(purses)
	c.report.Checked.Payments, c.report.Checked.Repeats = len(payments), c.rec.Tries.Len()-len(payments)
	c.report.Checked.Credits = len(booked[history.Credited])
}

// committedBookings sorts the bookings by kind. A transition that was signed twice counts once.
func (c *checker) committedBookings(payments map[history.Ref]*payment) map[history.Entry][]booking {
	type place struct {
		in    *signed
		entry history.Entry
		index uint32
	}
	booked, seen := map[history.Entry][]booking{}, make(map[place]bool, c.rec.Bookings.Len())
	for b := range c.rec.Bookings.All() {
		switch t := c.signed[b.Step]; {
		case t == nil || seen[place{t, b.Entry, b.Index}]:
		case t.fate == saved:
			seen[place{t, b.Entry, b.Index}] = true
			booked[b.Entry] = append(booked[b.Entry], booking{b, t})
		case t.fate == inDoubt && b.Entry == history.PaidOut: // so the wallet may have it
			booked[b.Entry] = append(booked[b.Entry], booking{b, t})
		case t.fate == inDoubt && b.Entry == history.Debited && payments[b.Ref] != nil:
			payments[b.Ref].mayBeDebited = true
		}
	}
	return booked
}

func (c *checker) checkDebits(payments map[history.Ref]*payment, debits []booking) {
	for _, b := range debits {
		switch p := payments[b.Ref]; {
		case p == nil: // its call was cut short by the end of the run
		case p.debit != nil:
			c.violate(PaidTwice, "payment %x of %v was debited by %v, and by %v", b.Ref, p.Payer, p.debit.Step, b.Step)
		default:
			p.debit = b.in
		}
	}
	for id, p := range payments {
		switch {
		case p.saved && p.refused:
			c.violate(OutcomeChanged, "payment %x of %v was saved in one try, and refused in another", id, p.Payer)
		case p.refused && p.debit != nil:
			c.violate(RefusedAppeared, "payment %x of %v was refused, and %v debited it", id, p.Payer, p.debit.Step)
		case p.saved && p.debit == nil && !p.mayBeDebited:
			c.violate(Unpaid, "payment %x of %v was saved, and no commit debited it", id, p.Payer)
		}
	}
}

func (c *checker) checkCredits(orders map[history.Ref]*payment, credits []booking, purses purses) {
	for _, b := range credits {
		p := orders[b.Ref]
		switch {
		case p == nil || p.To != b.Partition:
			c.violate(Overcredited, "%v credited %d for order %x, which nobody placed with that shop", b.Step, b.Amount, b.Ref)
			continue
		case p.debit == nil && !p.mayBeDebited:
			c.violate(Overcredited, "%v credited %d for order %x, for which %v was never debited", b.Step, b.Amount, b.Ref, p.Payer)
		case p.credited+b.Amount > p.Amount:
			c.violate(Overcredited, "%v brings order %x to %d, and its price was %d", b.Step, b.Ref, p.credited+b.Amount, p.Amount)
		}
		p.credited += b.Amount
		purses.add(p.Payer, c.spending(b))
	}
}
