package partition

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/booking"
	"noterelay.example/noterelay/client/internal/folder"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/internal/clientcore/writer"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/money"
)

// reconciled returns the record as the pipeline leaves it. It runs in the loop.
func (w *Writer) reconciled() (money.Reconciled, error) {
	value, err := w.Recorded(money.ReconciledKey)
	return money.ReconciledIn(value), err
}

// LacksRecovery is the rule. A lone chain lists each asset that it has ever held, so one with no balance has never paid.
func LacksRecovery(e *api.Event, r money.Reconciled, mark uint64) bool {
	mayHavePaid := e.Account != format.Hash{} || len(e.Balances) > 0
	return r.Open || mayHavePaid && r.Mark < slip.Time(mark)
}

// LacksKey reports a chain that has lost the replacement by which a key came in. Nothing that it signs is valid.
func LacksKey(e *api.Event, key format.Key) bool {
	return api.ExtrasOf(e).Custody.Generation < key.Custody().Generation
}

// stopIfUnreconciled follows each claim.
func (w *Writer) stopIfUnreconciled() {
	r, err := w.reconciled()
	pays := w.Tip().Account != format.Hash{} || w.anyPending(func(p *folder.Pending) bool { return len(p.Paid) > 0 })
	r.Mark = max(r.Mark, slip.Time(w.duties.answersFor))
	if err == nil && pays && !w.reconciling && LacksRecovery(w.Tip(), r, w.Core.Recovered()) {
		err = api.ErrUnreconciled
	}
	if err == nil && LacksKey(w.Tip(), w.Key) {
		err = api.ErrUnreconciled
	}
	if err != nil {
		w.Core.Stop(err)
	}
}

// draftAnswer records a recovery that needs no person: see answerAlone. Nor does one from before a lone key's first money.
func (w *Writer) draftAnswer(d *booking.Draft) {
	mark, tip := w.Core.Recovered(), w.Tip()
	if mark == 0 || w.reconciling {
		return
	}
	isOld := func(n api.Incoming) bool { return bringsOldMoney(&n, mark) }
	firstMoney := d.Account == nil && len(tip.Balances) == 0 && len(d.Balances) > 0 && !slices.ContainsFunc(d.Event.Received, isOld)
	if firstMoney || w.duties.answersFor == mark {
		d.AnswerFor(slip.Time(mark))
	}
}

// answerAlone lets a writer answer for a recovery by itself, if it may and nothing shows a loss. A member with no chain
// may, since it is most likely new. This runs outside the loop, under a claim that keeps the head still.
func (w *Writer) answerAlone(c *writer.CatchUp, mark uint64) error {
	joins := c.Head == 0 && w.options.Account != nil
	if !joins && (!w.Client.ReconcileAlone || c.Head == 0) {
		return nil
	}
	value, err := w.Book.Register.Get(money.ReconciledKey)
	if r := money.ReconciledIn(value); err != nil || r.Open || r.Mark >= slip.Time(mark) {
		return err
	}
	payees, err := w.ReadPayees(w.Life, w.options.Account)
	if err != nil {
		return err
	}
	holders, err := w.FindHolders(w.Life, payees)
	known := payees.LastPaid
	if err == nil && payees.Account != nil {
		known, err = w.BeforeReplacements(w.Life, c.Head)
	}
	ahead := slices.ContainsFunc(holders, func(h Holder) bool { return h.Number > known })
	if err == nil && joins && !ahead {
		ahead, err = w.mayHavePaidOut(payees.Outsiders, mark)
	}
	switch {
	case err != nil:
		return err
	case !ahead:
		w.Post(func() { w.duties.answersFor = mark })
	case joins:
		return api.ErrUnreconciled
	}
	return nil
}

// mayHavePaidOut reports a member with no chain whose mailbox has money from before the mark, if an outsider may have
// consumed a payout. A lost chain may have taken that money, and paid it out.
func (w *Writer) mayHavePaidOut(outsiders []format.Address, mark uint64) (bool, error) {
	if begun, err := w.Begun(w.Life, outsiders); len(begun) == 0 || err != nil {
		return false, err
	}
	for note, err := range w.Client.Inbox(w.Life, w.Key) {
		if err != nil || bringsOldMoney(&note, mark) {
			return err == nil, err
		}
	}
	return false, nil
}

// bringsOldMoney reports a note that a lost transition may have consumed, and spent.
func bringsOldMoney(n *api.Incoming, mark uint64) bool {
	return n.Amount > 0 && n.Advice == nil && n.Discarded == "" && slip.At(n.ID.Time()) < slip.Time(mark)
}

// mustAnswer reports a member that answers for a recovery by itself, and has not recorded that yet.
func (w *Writer) mustAnswer() bool {
	if w.duties.answersFor == 0 || w.Tip().Account == (format.Hash{}) {
		return false
	}
	r, _ := w.reconciled() // a draft meets any error too
	return r.Mark < slip.Time(w.duties.answersFor)
}

// holdsBack keeps a payment out of a draft if its notes may be out already.
func (d drafting) holdsBack(p *writer.Payment, batch []api.Outgoing) bool {
	w, r := d.writer, d.reconciled
	if d.draft.Account == nil && LacksRecovery(&api.Event{Balances: d.draft.Balances}, r, w.Core.Recovered()) {
		w.Core.Stop(api.ErrUnreconciled)
		return true
	}
	if !r.Rebooked {
		return false
	}
	result, rebooked := w.RebookedResult(batch)
	if rebooked { // only a batch that has lost its first note gets here, since the chain has all other ids
		w.Post(func() { w.Core.Withdraw(p, result) })
	}
	return rebooked
}

var errPayoutsWait = fmt.Errorf("payouts from before the recovery wait for their payers' rows: %w", api.ErrUnreconciled)

// checkRowsIn answers money.RowsIn. Rows come by another writer, so a lone key's only finds out whether that has.
func (w *Writer) checkRowsIn(ctx context.Context, party format.Address) error {
	switch account := w.Account(); {
	case account == nil && w.Client.ReconcileAlone:
	case account == nil:
		return cmp.Or(w.Confirm(ctx), errPayoutsWait)
	case money.IsUnheard(account, w.ReadRecord, party):
		return remote.ErrNotYet
	}
	return nil
}

var errPartlyRebooked = errors.New("a recovery has lost some of this id's payments, and the others were rebooked: " +
	"the statement lists those, so pay the rest under a new id")

// RebookedResult judges a repeat of rebooked payments, whose terms the chain lacks. The result is Saved if all are the same.
func (w *Writer) RebookedResult(batch []api.Outgoing) (_ writer.Result, rebooked bool) {
	var payments []money.Payment
	for _, out := range batch {
		if out.Kind == api.KindOffer {
			out.Ref = money.ShareName(out.Ref, out.To)
		}
		if out.Amount > 0 {
			payments = append(payments, money.Payment{To: out.To, Ref: out.Ref, Asset: out.Asset, Amount: out.Amount})
		}
	}
	switch count, differs, err := money.Survived(booking.ReadFunc(w.Book.Register.Get), payments); {
	case err != nil:
		return writer.Result{Outcome: writer.InDoubt, Cause: err}, true
	case differs:
		return writer.KeyReused(batch[0].ID), true
	case count == 0:
		return writer.Result{}, false
	case count < len(payments):
		return writer.Result{Outcome: writer.InDoubt, Cause: errPartlyRebooked}, true
	}
	return writer.Result{Outcome: writer.Saved, NoteID: api.NoteIDOf(batch[0].Ref)}, true
}

// OnlyReconcile lets the writer claim a chain that has not answered for a recovery. It then sends no money.
func (w *Writer) OnlyReconcile() { w.InLoop(func() { w.reconciling = true }) }

// WriteEmptyUpTo commits empty transitions until the chain has reached a number.
func (w *Writer) WriteEmptyUpTo(ctx context.Context, number uint64) error {
	w.Post(func() { w.duties.skipTo = number })
	return w.Await(ctx, func() bool { return w.State().Number >= number })
}
