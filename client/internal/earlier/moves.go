package earlier

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/booking"
	"noterelay.example/noterelay/client/internal/layout"
	"noterelay.example/noterelay/client/internal/partition"
	"noterelay.example/noterelay/client/internal/upgrade"
	"noterelay.example/noterelay/client/internal/wallets"
	"noterelay.example/noterelay/internal/clientcore/writer"
	"noterelay.example/noterelay/internal/money"
)

// draftRecount follows a wallet's conversion. Its notes and payments wait until that is done.
func (w *migrator) draftRecount(d *booking.Draft) {
	m := &w.conversion.moves
	if m.recounted || d.Opaque || !m.recounting && wallets.IsNothing(d.Balances) {
		return
	}
	m.recounting = wallets.MustRecount(d.Draft, w.Book.Register)
	if m.recounting {
		m.recounting = !d.Step(func() money.Verdict { return d.Recount(d.Number - 1) }).Done()
		d.Needed = d.Needed || !m.recounting
	}
	m.recounted, m.shares.due, m.shares.notBefore = !m.recounting, m.recounting, w.Core.Now.Add(partition.ErrandEvery)
}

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

// moves is how far each move has come.
type moves struct {
	shares, held, debts moving
	unswept             bool // the register has upgrade.UnsweptKey

	recounting, recounted bool // a wallet's recount has begun; or there is none to make
}

// reviewMoves finds the old tables that still have records.
func (w *migrator) reviewMoves() (err error) {
	begin := func(move upgrade.Move) moving {
		first, readErr := w.Book.Register.NextKey(move.Table, layout.TableEnd(move.Table))
		err = cmp.Or(err, readErr)
		return moving{due: (first != "" || len(w.uncommittedKeys(move.Table, nil)) > 0) && !w.IsOpaque()}
	}
	m := moves{shares: begin(upgrade.Shares), held: begin(upgrade.Held)}
	if w.Account() != nil && !w.IsOpaque() {
		mark, readErr := w.Recorded(upgrade.UnsweptKey)
		m.debts, m.unswept = begin(upgrade.Debts), mark != nil
		m.debts.due, err = m.debts.due || m.unswept, cmp.Or(err, readErr)
	}
	w.conversion.moves = m
	return err
}

// dueMoves returns the moves that a draft could make.
func (w *migrator) dueMoves() (due []*moving) {
	m := &w.conversion.moves
	for _, one := range []*moving{&m.shares, &m.held, &m.debts} {
		if one.due && !w.StandsStill() && !w.Core.Closing() && (one != &m.debts || w.maySweep()) {
			due = append(due, one)
		}
	}
	return due
}

func (w *migrator) maySweep() bool {
	c, account := &w.conversion, w.Account()
	return account != nil && len(account.Tellers.Addresses) > 0 && w.StatedLeaving() == nil && !c.due && (!c.unswept || w.HasEmptiedMailbox())
}

// UntilMove returns how soon a move wants a draft.
func (w *migrator) UntilMove(now time.Time) time.Duration {
	wait := writer.Never
	for _, m := range w.dueMoves() {
		wait = min(wait, max(m.notBefore.Sub(now), w.LowDisksUntil().Sub(now), 0))
	}
	return wait
}

// MovesOn reports whether Receive must stay for a move.
func (w *migrator) MovesOn(now time.Time) bool {
	return !now.Before(w.LowDisksUntil()) && slices.ContainsFunc(w.dueMoves(), func(m *moving) bool { return !m.stalled })
}

// DraftShares comes before a wallet's payments, which must wait while it is still due.
func (w *migrator) DraftShares(d *booking.Draft) {
	if m := &w.conversion.shares; m.due {
		m.due = !w.draftMove(d, upgrade.Shares, m)
	}
	if !w.conversion.shares.due {
		w.draftRecount(d)
	}
}

// DraftMoves comes after a draft's notes and payments, since those may make debts.
func (w *migrator) DraftMoves(d *booking.Draft) {
	m := &w.conversion.moves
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
	if d.Account != nil && !d.Opaque {
		w.conversion.markReviewed(d)
	}
}

// draftMove takes as many steps as the draft holds, and reports whether the table is then empty.
func (w *migrator) draftMove(d *booking.Draft, move upgrade.Move, m *moving) (emptied bool) {
	keys, lapped, left := w.uncommittedKeys(move.Table, d), m.from == "", false
	m.stalled = false
	hasRoom := d.Portion()
	for from, first := m.from, true; ; first = false {
		if len(keys) == 0 {
			m.from = from
			keys, from = w.committedKeys(d, move, from)
		}
		if len(keys) == 0 {
			break
		}
		if !first && (!hasRoom() || !d.HasRoom()) {
			return false
		}
		some := keys[:min(len(keys), move.AtOnce)]
		if verdict := d.Step(func() money.Verdict { return move.Step(d.Draft, some) }); !verdict.Done() {
			if verdict.Outcome == money.Waits {
				m.notBefore = w.Core.Now.Add(partition.ErrandEvery)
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
func (w *migrator) committedKeys(d *booking.Draft, move upgrade.Move, from string) (keys []string, next string) {
	for key, err := range w.Book.Register.Keys(max(from, move.Table), layout.TableEnd(move.Table)) {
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
func (w *migrator) uncommittedKeys(table string, d *booking.Draft) []string {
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
		follow(api.ExtrasOf(partition.PendingOf(t).Event).Edits)
	}
	if d != nil {
		follow(d.Edits)
	}
	return slices.Sorted(maps.Keys(set))
}
