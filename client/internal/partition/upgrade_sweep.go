package partition

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/booking"
	"noterelay.example/noterelay/client/internal/upgrade"
	"noterelay.example/noterelay/client/internal/wallets"
	"noterelay.example/noterelay/internal/money"
)

// A writer empties the tables that earlier releases left, in as many transitions as that takes. Each is an upgrade.Move.

// sweepAgainAfter spaces out the tries of a sweep while a teller's mailbox is full.
const sweepAgainAfter = time.Second

// moving is how far one move has come. It is the loop's own.
type moving struct {
	due       bool
	from      string    // the register has no more keys before this one
	notBefore time.Time // it waits for an answer, or for room
	stalled   bool      // for room, which may take long
}

// moves has each of those.
type moves struct {
	shares, held, debts moving
	unswept             bool // the register has upgrade.UnsweptKey
	vacating            vacating

	recounting, recounted bool // a wallet's recount has begun; or there is none to make
}

// reviewMoves is a part of reviewDuties.
func (w *Writer) reviewMoves() (err error) {
	begin := func(move upgrade.Move) moving {
		first, readErr := w.Book.Register.NextKey(move.Table, wallets.TableEnd(move.Table))
		err = cmp.Or(err, readErr)
		return moving{due: (first != "" || len(w.uncommittedKeys(move.Table, nil)) > 0) && !w.options.Opaque}
	}
	m := moves{shares: begin(upgrade.Shares), held: begin(upgrade.Held)}
	if w.account.Load() != nil && !w.options.Opaque {
		mark, readErr := w.recorded(upgrade.UnsweptKey)
		m.debts, m.unswept = begin(upgrade.Debts), mark != nil
		account, accountErr := w.recorded(upgrade.AccountKey)
		m.debts.due, err = m.debts.due || m.unswept, cmp.Or(err, readErr, accountErr)
		w.duties.conversion.paidAsWallet.Store(account != nil)
	}
	w.duties.conversion.moves = m
	return err
}

// dueMoves returns those that a draft could make.
func (w *Writer) dueMoves() (due []*moving) {
	m := &w.duties.conversion.moves
	for _, one := range []*moving{&m.shares, &m.held, &m.debts} {
		if one.due && !w.Leaving.final && !w.Core.Closing() && (one != &m.debts || w.maySweep()) {
			due = append(due, one)
		}
	}
	return due
}

func (w *Writer) maySweep() bool {
	c, account := &w.duties.conversion, w.account.Load()
	return account != nil && len(account.Tellers.Addresses) > 0 && w.Leaving.stated == nil && !c.due && (!c.unswept || w.intake.IsEmptied())
}

// untilMove returns how soon a move wants a draft.
func (w *Writer) untilMove(now time.Time) time.Duration {
	wait := w.untilVacating(now)
	for _, m := range w.dueMoves() {
		wait = min(wait, max(m.notBefore.Sub(now), w.duties.lowDisksUntil.Sub(now), 0))
	}
	return wait
}

// movesOn reports whether Receive must stay for a move.
func (w *Writer) movesOn(now time.Time) bool {
	return !now.Before(w.duties.lowDisksUntil) && slices.ContainsFunc(w.dueMoves(), func(m *moving) bool { return !m.stalled })
}

// draftShares comes before a wallet's payments, which must wait while it is still due.
func (w *Writer) draftShares(d *booking.Draft) {
	if m := &w.duties.conversion.shares; m.due {
		m.due = !w.draftMove(d, upgrade.Shares, m)
	}
	if !w.duties.conversion.shares.due {
		w.draftRecount(d)
	}
}

// draftLast comes after a draft's notes and payments, since those may make debts, or move money in suspense.
func (w *Writer) draftLast(d *booking.Draft) {
	m := &w.duties.conversion.moves
	if d.PaidAsWallet {
		w.duties.conversion.paidAsWallet.Store(true)
	}
	if d.Account != nil && !d.Teller && !d.Opaque {
		for key, value := range d.Edits {
			if value != nil && (key == upgrade.UnsweptKey || strings.HasPrefix(key, upgrade.Debts.Table)) {
				m.debts.due, m.debts.from, m.unswept = true, "", m.unswept || key == upgrade.UnsweptKey
			}
		}
	}
	for _, due := range w.dueMoves() {
		switch {
		case d.LowDisks, due.stalled && w.Core.Now.Before(due.notBefore):
		case due == &m.held:
			due.due = !w.draftMove(d, upgrade.Held, due)
		case due == &m.debts && w.draftMove(d, upgrade.Debts, due):
			if !m.unswept || upgrade.EndSweep(d.Draft).Done() {
				due.due, m.unswept, d.Needed = false, false, d.Needed || m.unswept
			} else if len(d.Outputs) == 0 {
				due.stalled, due.notBefore = true, w.Core.Now.Add(sweepAgainAfter)
			}
		}
	}
	w.draftDisowning(d)
	w.draftExpiries(d)
	w.draftVacating(d)
	if d.Account != nil && !d.Opaque {
		w.duties.conversion.markReviewed(d)
		upgrade.Summarize(d.Draft, func(key string) []byte {
			value, err := w.recorded(key)
			d.Failure = cmp.Or(d.Failure, err)
			return value
		})
	}
}

// draftMove takes as many steps as the draft holds, and reports whether the table is then empty.
func (w *Writer) draftMove(d *booking.Draft, move upgrade.Move, m *moving) (emptied bool) {
	keys, lapped, left := w.uncommittedKeys(move.Table, d), m.from == "", false
	m.stalled = false
	for from, first := m.from, true; ; first = false {
		if len(keys) == 0 {
			m.from = from
			keys, from = w.committedKeys(d, move, from)
		}
		if len(keys) == 0 {
			break
		}
		if !first && !d.HasRoom() {
			return false
		}
		some := keys[:min(len(keys), move.AtOnce)]
		if verdict := d.Step(func() money.Verdict { return move.Step(d.Draft, some) }); !verdict.Done() {
			if verdict.Outcome == money.Waits {
				m.notBefore = w.Core.Now.Add(errandEvery)
			}
			return false
		}
		for _, key := range some {
			stays := d.Get(key) != nil
			left, d.Needed = left || stays, d.Needed || !stays
		}
		keys = keys[len(some):]
	}
	m.from, m.stalled = "", left
	if left {
		m.notBefore = w.Core.Now.Add(sweepAgainAfter)
	}
	return lapped && !left
}

// committedKeys returns the keys for one step, and where to go on from.
func (w *Writer) committedKeys(d *booking.Draft, move upgrade.Move, from string) (keys []string, next string) {
	for key, err := range w.Book.Register.Keys(max(from, move.Table), wallets.TableEnd(move.Table)) {
		d.Failure, next = cmp.Or(d.Failure, err), key+"\x00"
		if err == nil && d.Get(key) != nil {
			keys = append(keys, key)
		}
		if len(keys) == move.AtOnce {
			break
		}
	}
	return keys, next
}

// uncommittedKeys returns those of a table that the pipeline has set, or a draft after it, if that is not nil.
func (w *Writer) uncommittedKeys(table string, d *booking.Draft) []string {
	set := map[string]bool{}
	follow := func(edits map[string][]byte) {
		for key, value := range edits {
			if value == nil {
				delete(set, key)
			} else if strings.HasPrefix(key, table) {
				set[key] = true
			}
		}
	}
	for _, t := range w.Core.Pipeline() {
		follow(api.ExtrasOf(pendingOf(t).Event).Edits)
	}
	if d != nil {
		follow(d.Edits)
	}
	return slices.Sorted(maps.Keys(set))
}
