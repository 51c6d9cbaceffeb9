package partition

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/booking"
	"noterelay.example/noterelay/client/internal/folder"
	"noterelay.example/noterelay/client/internal/history"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/internal/clientcore/writer"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/money"
	"noterelay.example/noterelay/internal/pause"
)

// A chain that has not answered for the network's last recovery may lack payments whose notes are out. So a member's writer
// stops at its claim. A lone key's stops when it is to pay or send a message, and a wallet with no money of its own never does.

// reconciledEvery is how often a payer that waits looks at its chain.
const reconciledEvery = 500 * time.Millisecond

// reconciled returns the record as the pipeline leaves it. It runs in the loop.
func (w *Writer) reconciled() (money.Reconciled, error) {
	value, err := w.recorded(money.ReconciledKey)
	return money.ReconciledIn(value), err
}

// lacksRecovery is the rule. A lone chain lists each asset that it has ever held, so one with no balance has never paid.
func lacksRecovery(e *api.Event, r money.Reconciled, mark uint64) bool {
	mayHavePaid := e.Account != format.Hash{} || len(e.Balances) > 0
	return r.Open || mayHavePaid && r.Mark < slip.Time(mark)
}

// stopIfUnreconciled follows each claim.
func (w *Writer) stopIfUnreconciled() {
	r, err := w.reconciled()
	pays := w.tip().Account != format.Hash{} || w.anyPending(func(p *folder.Pending) bool { return len(p.Paid) > 0 })
	r.Mark = max(r.Mark, slip.Time(w.duties.answersFor))
	if err == nil && pays && !w.reconciling && lacksRecovery(w.tip(), r, w.Core.Recovered()) {
		err = api.ErrUnreconciled
	}
	if err != nil {
		w.Core.Stop(err)
	}
}

// draftAnswer records a recovery that needs no person: see answerAlone. Nor does one from before a lone key's first money.
func (w *Writer) draftAnswer(d *booking.Draft) {
	mark, tip := w.Core.Recovered(), w.tip()
	if mark == 0 || w.reconciling {
		return
	}
	// A lost transition may have consumed an older note, and spent it.
	isOld := func(n api.Incoming) bool {
		return n.Amount > 0 && n.Advice == nil && n.Discarded == "" && slip.At(n.ID.Time()) < slip.Time(mark)
	}
	firstMoney := d.Account == nil && len(tip.Balances) == 0 && len(d.Balances) > 0 && !slices.ContainsFunc(d.Event.Received, isOld)
	if firstMoney || w.duties.answersFor == mark {
		d.AnswerFor(slip.Time(mark))
	}
}

// answerAlone lets a writer answer for a recovery by itself, if it may and nothing shows a loss. A member with no chain
// always may, since it is most likely new. This runs outside the loop, under a claim that keeps the head still.
func (w *Writer) answerAlone(c *writer.CatchUp, mark uint64) error {
	joins := c.Head == 0 && w.options.Account != nil
	if !joins && (!w.Client.ReconcileAlone || c.Head == 0) {
		return nil
	}
	value, err := w.Book.Register.Get(money.ReconciledKey)
	if r := money.ReconciledIn(value); err != nil || r.Open || r.Mark >= slip.Time(mark) {
		return err
	}
	payees, err := w.readPayees(w.Life, w.options.Account)
	if err != nil {
		return err
	}
	holders, err := w.findHolders(w.Life, payees)
	known := payees.lastPaid
	if err == nil && payees.account != nil {
		known, err = w.beforeReplacements(w.Life, c.Head)
	}
	switch {
	case err != nil:
		return err
	case !slices.ContainsFunc(holders, func(h Holder) bool { return h.Number > known }):
		w.Post(func() { w.duties.answersFor = mark })
	case joins:
		return api.ErrUnreconciled
	}
	return nil
}

// mustAnswer reports a member that answers for a recovery by itself, and has not recorded that yet.
func (w *Writer) mustAnswer() bool {
	if w.duties.answersFor == 0 || w.tip().Account == (format.Hash{}) {
		return false
	}
	r, _ := w.reconciled() // a draft meets any error too
	return r.Mark < slip.Time(w.duties.answersFor)
}

// holdsBack keeps a payment out of a draft if its notes may be out already.
func (d drafting) holdsBack(p *writer.Payment, batch []api.Outgoing) bool {
	w, r := d.writer, d.reconciled
	if d.draft.Account == nil && lacksRecovery(&api.Event{Balances: d.draft.Balances}, r, w.Core.Recovered()) {
		w.Core.Stop(api.ErrUnreconciled)
		return true
	}
	if !r.Rebooked {
		return false
	}
	result, rebooked := w.rebookedResult(batch)
	if rebooked { // only a batch that has lost its first note gets here, since the chain has all other ids
		w.Post(func() { w.Core.Withdraw(p, result) })
	}
	return rebooked
}

var errPartlyRebooked = errors.New("a recovery has lost some of this id's payments, and the others were rebooked: " +
	"the statement lists those, so pay the rest under a new id")

// rebookedResult judges a repeat of rebooked payments, whose terms the chain lacks. The result is Saved if all are the same.
func (w *Writer) rebookedResult(batch []api.Outgoing) (_ writer.Result, rebooked bool) {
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

// A Reconciliation is how a chain stands with the network's last recovery.
type Reconciliation struct {
	Due   bool // the key cannot pay until it is reconciled
	Fresh bool // that has ended, and nothing was written since
}

// ReadReconciliation fences no writer. On a network that was never recovered it is one call.
func ReadReconciliation(ctx context.Context, c *remote.Conn, key format.Key) (state Reconciliation, _ error) {
	if mark, err := c.RecoveryFence(ctx, key.Address()); mark == 0 || err != nil {
		return state, err
	}
	return state, withScratchWriter(ctx, c, key, func(w *Writer) error {
		at, err := w.lookAtChain(ctx)
		state = Reconciliation{Due: at.due(), Fresh: at.Through > 0 && at.Through == at.head.Number}
		return err
	})
}

// UnlessUnreconciled turns ErrUnknownKey into a doubt, while a lost transition may have paid the id.
func UnlessUnreconciled(ctx context.Context, c *remote.Conn, key format.Key, id string, sent api.Sent, err error) (api.Sent, error) {
	unknown := errors.Is(err, api.ErrUnknownKey) && !remote.IsSendID(id)
	begun := err == nil && sent.Outcome == api.InDoubt && sent.NoteID == format.NoteID{} && sent.Ref == slip.Ref{}
	if !unknown && !begun {
		return sent, err
	}
	if state, readErr := ReadReconciliation(ctx, c, key); readErr != nil {
		return sent, readErr
	} else if state.Due {
		sent.ID, sent.Result, err = id, api.DoubtError(format.NoteID{}, api.ErrUnreconciled), nil
	}
	return sent, err
}

// AwaitReconciled returns once key can pay again. It outwaits outages, and fences no writer.
func AwaitReconciled(ctx context.Context, c *remote.Conn, key format.Key) error {
	return withScratchWriter(ctx, c, key, func(w *Writer) error {
		return pause.Until(ctx, reconciledEvery, func() (bool, error) {
			at, err := w.lookAtChain(ctx)
			if api.Passing(err) {
				return false, nil
			}
			return !at.due() && at.head.Number > 0, err
		})
	})
}

// A chainLook is a chain's end, and the network's mark, as a writer that has not claimed reads them.
type chainLook struct {
	money.Reconciled
	head *api.Event
	mark uint64
}

func (l *chainLook) due() bool { return l.head != nil && lacksRecovery(l.head, l.Reconciled, l.mark) }

func (w *Writer) lookAtChain(ctx context.Context) (at chainLook, err error) {
	at.mark, err = w.Client.RecoveryFence(ctx, w.Key.Address())
	if err != nil {
		return at, err
	}
	number, err := w.readRegister(ctx)
	if err != nil {
		return at, err
	}
	at.head = new(api.Event)
	if number > 0 {
		at.head, err = history.Rebuild(ctx, w.Client, w.Key, number, nil)
	}
	if err != nil {
		return at, fmt.Errorf("read the chain's balances: %w", err)
	}
	value, err := w.Book.Register.Get(money.ReconciledKey)
	at.Reconciled = money.ReconciledIn(value)
	return at, err
}
