package partition

import (
	"cmp"
	"slices"
	"time"

	"noterelay.example/noterelay/client/internal/booking"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/money"
)

// expiriesEvery is how often a teller looks for offers whose time is up. Their queue is in the register, so a host keeps none of its own.
const expiriesEvery = 250 * time.Millisecond

// expiring is how far a teller is with releasing offers whose time is up. It is the loop's own.
type expiring struct {
	lookAt  time.Time
	due     bool
	account *format.Account // as of which it has tidied; nil after a claim or a dropped transition

	listsRead slip.Time // see money.Facts
	reading   bool
}

func (w *Writer) expiredBefore() string { return money.ExpiriesFrom(slip.At(w.Client.Now())) }

// untilExpiry returns how soon an expired offer wants a draft, or another look.
func (w *Writer) untilExpiry(now time.Time) time.Duration {
	e := &w.duties.teller.expiring
	if !w.IsTeller() || w.reconciling || w.Core.Closing() {
		return never
	}
	if !e.due && !now.Before(e.lookAt) {
		key, err := w.Book.Register.NextKey(money.ExpiryTable, w.expiredBefore())
		e.due, e.lookAt = key != "" || err != nil, now.Add(expiriesEvery) // the draft meets an error itself
	}
	if e.due {
		return w.untilDisksHaveRoom(now)
	}
	return e.lookAt.Sub(now)
}

// draftExpiries releases the offers that no note has ended.
func (w *Writer) draftExpiries(d *booking.Draft) {
	e := &w.duties.teller.expiring
	if !d.Teller || !e.due && e.account == d.Account {
		return
	}
	if d.LowDisks { // which would refuse the transition. No take is filled meanwhile.
		e.due = true
		return
	}
	d.ListOutputs(false)
	before, done := d.Change, (e.account == d.Account || w.draftTidying(d)) && (!e.due || w.draftExpired(d))
	d.ListOutputs(true)
	e.due, d.Needed = !done, d.Needed || d.Change != before
}

func (w *Writer) draftExpired(d *booking.Draft) (done bool) {
	hasRoom := d.Portion()
	expire := func(key string) bool {
		return hasRoom() && d.Step(func() money.Verdict {
			verdict := d.Expire(key)
			if verdict.Need.Question != money.ListsIn {
				return verdict
			}
			w.readLists()
			return money.Verdict{} // which holds up no other maker's
		}).Done()
	}
	for key, err := range w.Book.Register.Keys(money.ExpiryTable, w.expiredBefore()) {
		d.Failure = cmp.Or(d.Failure, err)
		if err == nil && d.Get(key) != nil && !expire(key) {
			return false
		}
	}
	return true
}

// readLists has the expiries looked at again, once the lists that the mailbox has now are booked.
func (w *Writer) readLists() {
	e := &w.duties.teller.expiring
	if e.reading {
		return
	}
	e.reading = true
	go func() {
		read, err := w.inspector().AwaitLists()
		w.Post(func() {
			e.reading = false
			if err == nil { // or else the next look tries again
				e.listsRead, e.due = read, true
			}
		})
	}()
}

// draftTidying releases the offers of desks that have left, of wallets that have joined, and from before a recovery.
func (w *Writer) draftTidying(d *booking.Draft) (done bool) {
	hasRoom := d.Portion()
	tidy := func(key string) bool { return hasRoom() && d.Step(func() money.Verdict { return d.Tidy(key) }).Done() }
	for _, desk := range slices.Concat(d.Account.Roster().Left, d.Account.Roster().Joined) {
		if !tidy(money.MakerKey(slip.WalletOf(desk))) {
			return false
		}
	}
	if d.HasOffersToTidy() {
		some := false
		for key, err := range w.KeysOf(money.MakerTable) {
			some, d.Failure = true, cmp.Or(d.Failure, err)
			if err != nil || !tidy(key) {
				return false
			}
		}
		if some { // or else there is no need for a transition
			d.EndTidying()
		}
	}
	w.duties.teller.expiring.account = d.Account
	return true
}
