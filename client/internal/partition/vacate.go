package partition

import (
	"time"

	"noterelay.example/noterelay/client/internal/booking"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/money"
)

// vacating is how far a teller is with emptying the accounts of keys that can give no order. It is the loop's own.
type vacating struct {
	account   *format.Account         // whose keys these are; nil after a claim or a dropped transition, so that all are looked at again
	due       map[format.Address]bool // has each such key
	notBefore time.Time
}

// untilVacating returns how soon an account that is to be emptied wants a draft.
func (w *Writer) untilVacating(now time.Time) time.Duration {
	v := &w.duties.teller.vacating
	switch {
	case !w.IsTeller() || w.Core.Closing():
		return never
	case v.account != w.Account():
		return 0
	case v.notBefore.IsZero():
		return never
	}
	return max(v.notBefore.Sub(now), 0)
}

// draftVacating comes after a draft's notes, which may have credited such an account.
func (w *Writer) draftVacating(d *booking.Draft) {
	if !d.Teller {
		return
	}
	v := &w.duties.teller.vacating
	if v.account != d.Account {
		v.account, v.due = d.Account, map[format.Address]bool{}
		for _, key := range d.Facts.Orderless() {
			v.due[key] = true
		}
	}
	v.notBefore = time.Time{}
	for key, due := range v.due {
		if !due && d.Edits[money.AccountKey(slip.WalletOf(key))] == nil {
			continue
		}
		verdict := money.Verdict{Outcome: money.NoRoom}
		if !d.LowDisks { // or the operators might refuse the transition
			d.ListOutputs(false)
			verdict = d.Step(func() money.Verdict { return d.Vacate(key) })
			d.ListOutputs(true)
		}
		v.due[key], d.Needed = !verdict.Done(), d.Needed || verdict.Done() && verdict.Outcome != money.Read
		if !verdict.Done() {
			v.notBefore = w.Core.Now.Add(askAgainAfter)
		}
	}
}
