package partition

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"reflect"
	"slices"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/booking"
	"noterelay.example/noterelay/client/internal/folder"
	"noterelay.example/noterelay/client/internal/link"
	"noterelay.example/noterelay/client/internal/members"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/money"
)

// A desk that leaves first states so in its chain, and from then on consumes only what cannot go back. So its books
// stand still, and all else that reaches it goes back once its chain is closed. It then pays its balance to its heir,
// and sends it its estate: the debts that it has not swept, its suspense, and the keys and sums that prove what comes back once it has gone.

var errNoRoomToLeave = fmt.Errorf("%w: the operators have no room for this step of leaving just now", link.ErrBusy)

// leaving is a writer's part in its desk's departure.
type leaving struct {
	stated   *format.Leaving // in the chain or the pipeline; nil for a desk that stays
	wanted   *format.Leaving // for the next transition to state, if restates is set
	restates bool

	// These serve a desk that applies its own removal.
	Pauses bool      // it is this writer that has paused the desk
	last   *LastStep // for the next transition to make
	final  bool      // the chain or the pipeline is
}

func (l *leaving) due() bool { return l.restates || l.last != nil }

// LastHandedTo returns the heir that has got a part of the desk's books, or nil.
func (w *Writer) LastHandedTo() (heir *format.Address, _ error) {
	for handed, err := range w.Handed() {
		if err != nil {
			return nil, err
		}
		heir = &handed.To
	}
	return heir, nil
}

// Handed yields the notes that went to an heir and have not come back, oldest first.
func (w *Writer) Handed() iter.Seq2[ledger.Handed, error] {
	return func(yield func(ledger.Handed, error) bool) {
		for key, err := range w.Book.Register.Keys(ledger.HandedPrefix, ledger.HandedEnd) {
			var handed ledger.Handed
			value, getErr := w.Book.Register.Get(key)
			err, nonsense := errors.Join(err, getErr), codec.Decode(value, &handed)
			if err == nil && nonsense != nil && remote.WasRecovered(w.Key) { // a thief's record
				continue
			}
			if !yield(handed, errors.Join(err, nonsense)) {
				return
			}
		}
	}
}

// StateLeaving has the chain say that the desk is leaving, or with nil that it stays.
func (w *Writer) StateLeaving(ctx context.Context, leaving *format.Leaving) error {
	err := w.commitDuty(ctx, func() { w.Leaving.wanted, w.Leaving.restates = leaving, true })
	w.InLoop(func() {
		if err == nil && !reflect.DeepEqual(w.Leaving.stated, leaving) {
			err = errNoRoomToLeave
		}
	})
	return err
}

// commitDuty has the loop take on a duty, and waits until the transition that does it is committed.
func (w *Writer) commitDuty(ctx context.Context, take func()) error {
	var before uint64
	w.InLoop(func() {
		before = w.Tip().Number
		take()
	})
	err := w.Await(ctx, func() bool { return !w.Leaving.due() && !w.anyPending(func(*folder.Pending) bool { return true }) })
	if err == nil && w.State().Number <= before {
		return errNoRoomToLeave
	}
	return err
}

// reviewLeaving reads whether the desk is leaving, as the pipeline leaves the register.
func (w *Writer) reviewLeaving() error {
	final, err := w.readFinal()
	w.Leaving.final = final != nil
	if final != nil {
		w.Leaving.stated = &final.Leaving
		return nil
	}
	record, recordErr := w.Recorded(ledger.LeavingKey(w.Key))
	stated, statedErr := w.readLeaving(record)
	w.Leaving.stated = stated
	return errors.Join(err, recordErr, statedErr)
}

// readLeaving returns what a chain that is not final must state, given its record of that.
func (w *Writer) readLeaving(record []byte) (stated *format.Leaving, _ error) {
	if record != nil {
		stated = new(format.Leaving)
		if err := codec.Decode(record, stated); err != nil || stated.Heir != nil {
			return stated, err
		}
	}
	// An earlier key's word does not bind this one. But what it handed over is gone, and wallets must find that.
	heir, err := w.LastHandedTo()
	if heir != nil {
		stated = &format.Leaving{Heir: heir}
	}
	return stated, err
}

// draftLeaving puts into a draft what is due.
func (w *Writer) draftLeaving(d *booking.Draft) {
	l := &w.Leaving
	if w.mustResume() {
		w.draftResuming(d)
	}
	if l.last != nil {
		w.draftLastStep(d, l.last)
	}
	if l.restates {
		var record []byte
		if l.wanted != nil {
			record = codec.Encode(l.wanted)
		}
		if l.wanted != nil && l.wanted.Heir != nil && (l.stated == nil || l.stated.Heir == nil) {
			d.NeedHeir()
		}
		d.Set(ledger.LeavingKey(w.Key), record)
		l.stated, l.restates, d.Needed = l.wanted, false, true
	}
	l.last = nil
}

// dropWhatGoesBack takes out of a page what a leaving desk does not consume. A final one consumes nothing.
func (w *Writer) dropWhatGoesBack(page *wire.Page, leaving *format.Leaving, final bool) {
	account := w.Account()
	for i := range page.Runs {
		run := &page.Runs[i]
		run.Notes = slices.DeleteFunc(run.Notes, func(n format.Note) bool {
			return final || !members.CannotGoBack(w.Client.Net, account, leaving, n.Stamp)
		})
	}
}

// A desk applies its own removal in three steps. It pauses: its chain says that it is leaving, so that no direct note comes while it checks that
// nothing is left. It then makes a final transition, and submits the amendment with the proof of that, its format.Farewell.
//
// Neither of the first two outlasts its purpose. Any other writer ends a pause, and any writer ends a final state once the account has changed without the desk's leaving.

// ErrStandsStill refuses what a desk is asked to do after its final transition.
var ErrStandsStill = errors.New("the desk has applied its own removal, so it stands still until that or another change of its account is in force")

// A LastStep is the final transition that a writer is to make.
type LastStep struct {
	ledger.Final
	After   uint64   // the transition at which nothing was left
	Bequest []string // the records that it copies to the heir
}

// CommitLastStep returns once the desk's final transition is committed.
func (w *Writer) CommitLastStep(ctx context.Context, step *LastStep) error {
	err := w.commitDuty(ctx, func() { w.Leaving.last = step })
	switch {
	case w.IsFinal():
		return err
	case w.Account().Version() > step.Version:
		return members.ErrSuperseded
	}
	return cmp.Or(err, errNoRoomToLeave)
}

// IsFinal reports whether the chain or the pipeline has the desk's final transition. It runs outside the loop.
func (w *Writer) IsFinal() (final bool) {
	w.InLoop(func() { final = w.Leaving.final })
	return final
}

// draftLastStep makes a draft final, unless the chain or the account has moved since the checks.
func (w *Writer) draftLastStep(d *booking.Draft, step *LastStep) {
	if d.Number != step.After+1 || d.Account.Version() != step.Version || w.Leaving.stated == nil {
		return
	}
	bequeath := func() money.Verdict { return d.Bequeath(*step.Leaving.Heir, step.Bequest, step.Version+1) }
	if len(step.Bequest) > 0 && d.Step(bequeath).Outcome != money.Paid {
		return
	}
	if w.Leaving.stated.Heir == nil { // the pause
		d.Set(ledger.LeavingKey(w.Key), nil)
	}
	d.Set(ledger.FinalKey, codec.Encode(&step.Final))
	w.Leaving.stated, w.Leaving.final, d.Needed = &step.Leaving, true, true
}

// readFinal returns the record of a chain that is final, or nil. Operators hold every key of the desk to that, so it is not by signer.
func (w *Writer) readFinal() (*ledger.Final, error) {
	value, err := w.Recorded(ledger.FinalKey)
	final := new(ledger.Final)
	if err != nil || value == nil || codec.Decode(value, final) != nil || final.Version != api.ExtrasOf(w.Tip()).Roster.Version { // a thief may have written anything
		return nil, err
	}
	return final, nil
}

// mustResume reports whether the chain is paused or final for a removal that will not come.
func (w *Writer) mustResume() bool {
	l, account := &w.Leaving, w.Account()
	if l.final {
		return account.Version() > api.ExtrasOf(w.Tip()).Roster.Version && !account.HasLeft(w.Key.Address())
	}
	return l.stated != nil && l.stated.Heir == nil && !l.Pauses && w.readRoster.Load() // only a member can read that
}

// draftResuming has the desk go on as before its removal was tried. One that has handed over is then still leaving.
func (w *Writer) draftResuming(d *booking.Draft) {
	if w.Leaving.final {
		d.Set(ledger.FinalKey, nil)
	} else {
		d.Set(ledger.LeavingKey(w.Key), nil)
	}
	stated, err := w.readLeaving(d.Get(ledger.LeavingKey(w.Key)))
	w.Leaving.stated, w.Leaving.final, d.Needed = stated, false, true
	d.Failure = errors.Join(d.Failure, err)
	w.restartIntake() // it has left notes out
}

// CloseChain ends the chain of a desk that has left an account.
func CloseChain(ctx context.Context, c *remote.Conn, key format.Key, account *format.Account, desk format.Address) error {
	_, _, err := link.Do[*wire.Claimed](ctx, c.Pool, link.Call{Body: &wire.Close{Account: *account, Desk: desk}, Key: &key}, nil)
	return err
}

// closeLeavers finishes the removals whose commands stopped after the amendment. The first so many desks that left are known to be closed.
// It returns how many are afterwards, and runs outside the loop.
func (w *Writer) closeLeavers(closed int) int {
	account := w.Account()
	for left := account.Roster().Left; closed < len(left); closed++ {
		standing, err := w.Client.Standing(w.Life, left[closed], false)
		if err == nil && !standing.Closed {
			err = CloseChain(w.Life, w.Client, w.Key, account, left[closed])
		}
		if api.Passing(err) {
			break
		}
	}
	return closed
}
