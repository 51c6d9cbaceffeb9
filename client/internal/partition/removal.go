package partition

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/booking"
	"noterelay.example/noterelay/client/internal/link"
	"noterelay.example/noterelay/client/internal/members"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/money"
)

// A desk applies its own removal in three steps. It pauses: its chain says that it is leaving, so that no direct note comes while it checks that
// nothing is left. It then makes a final transition, and submits the amendment with the proof of that, its format.Farewell.
//
// Neither of the first two outlasts its purpose. Any other writer ends a pause, and any writer ends a final state once the account has changed without the desk's leaving.

var errStandsStill = errors.New("the desk has applied its own removal, so it stands still until that or another change of its account is in force")

// A lastStep is the final transition that a writer is to make.
type lastStep struct {
	ledger.Final
	after   uint64   // the transition at which nothing was left
	bequest []string // the records that it copies to the heir
}

// TakeLeave returns the farewell of the desk that a proposal removes, or ErrStranded unless key can show that it has nothing left.
// Only a desk's own key can see that. Its signature does not tell, since money may have come to it after it signed.
func TakeLeave(ctx context.Context, c *remote.Conn, key format.Key, p *format.Proposal) (*format.Farewell, error) {
	for _, desk := range p.Leavers() {
		if desk != key.Address() {
			return nil, fmt.Errorf("%w: only %v can see whether it holds any, so have that desk apply the change, and remove one desk at a time", members.ErrStranded, desk)
		}
	}
	if left, err := c.HasLeft(ctx, key.Address()); err != nil || left { // this is a repeat
		return nil, err
	}
	farewell, err := members.FarewellOf(ctx, c, key, &p.Account)
	if err != nil || farewell != nil && !remote.WasRecovered(key) { // a thief's shows nothing
		return farewell, err
	}
	err = withScratchWriter(ctx, c, key, func(w *Writer) error {
		if err := w.checkWoundUp(ctx); err != nil || farewell != nil { // which fences nobody
			return err
		}
		return w.StandStill(ctx, &p.Account)
	})
	if err != nil && ctx.Err() != nil && !errors.Is(err, api.ErrInDoubt) && !members.TurnsDown(err) {
		return nil, fmt.Errorf("%w: the desk may be leaving, and then takes no payments, so apply the change again: %w", api.ErrInDoubt, err)
	}
	if err == nil {
		farewell, err = members.FarewellOf(ctx, c, key, &p.Account)
	}
	if err == nil && farewell == nil {
		err = members.ErrSuperseded // which has set the desk free
	}
	return farewell, err
}

// StandStill pauses the desk, checks it again, and makes its final transition under a version of its account.
// A running writer may have consumed something since the first check, and is fenced only now.
func (w *Writer) StandStill(ctx context.Context, account *format.Account) error {
	if err := w.Claim(ctx); err != nil {
		return err
	}
	w.InLoop(func() {
		w.account.Store(account.Newer(w.account.Load()))
		w.Leaving.Pauses = true
	})
	return w.leaveIf(ctx, nil, func() error {
		step := &lastStep{after: w.State().Number, Final: ledger.Final{Version: account.Version()}}
		if err := w.checkWoundUp(ctx); err != nil {
			return fmt.Errorf("%w. If the desk was running, start it again", err)
		}
		if err := members.LookLast(ctx, w.Client, w.Key); err != nil {
			return err
		}
		var err error
		w.InLoop(func() { step.Leaving = *cmp.Or(w.Leaving.stated, new(format.Leaving)) })
		step.bequest, step.Leaving.Heir, err = w.planBequest(ctx, step.Leaving.Heir)
		if err != nil {
			return err
		}
		return w.commitLastStep(ctx, step)
	})
}

func (w *Writer) commitLastStep(ctx context.Context, step *lastStep) error {
	err := w.commitDuty(ctx, func() { w.Leaving.last = step })
	switch {
	case w.isFinal():
		return err
	case w.account.Load().Version() > step.Version:
		return members.ErrSuperseded
	}
	return cmp.Or(err, errNoRoomToLeave)
}

// isFinal runs outside the loop.
func (w *Writer) isFinal() (final bool) {
	w.InLoop(func() { final = w.Leaving.final })
	return final
}

// draftLastStep makes a draft final, unless the chain or the account has moved since the checks.
func (w *Writer) draftLastStep(d *booking.Draft, step *lastStep) {
	if d.Number != step.after+1 || d.Account.Version() != step.Version || w.Leaving.stated == nil {
		return
	}
	bequeath := func() money.Verdict { return d.Bequeath(*step.Leaving.Heir, step.bequest, step.Version+1) }
	if len(step.bequest) > 0 && d.Step(bequeath).Outcome != money.Paid {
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
	value, err := w.recorded(ledger.FinalKey)
	final := new(ledger.Final)
	if err != nil || value == nil || codec.Decode(value, final) != nil || final.Version != api.ExtrasOf(w.tip()).Roster.Version { // a thief may have written anything
		return nil, err
	}
	return final, nil
}

// mustResume reports whether the chain is paused or final for a removal that will not come.
func (w *Writer) mustResume() bool {
	l, account := &w.Leaving, w.account.Load()
	if l.final {
		return account.Version() > api.ExtrasOf(w.tip()).Roster.Version && !account.HasLeft(w.Key.Address())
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

// resume ends the pause or the final state of a desk whose removal has lost, in case no writer runs that would.
// It returns ErrSuperseded once the desk goes on as before.
func resume(ctx context.Context, c *remote.Conn, key format.Key, account *format.Account) error {
	stuck, err := awaitsLostRemoval(ctx, c, key, account)
	if stuck {
		err = withScratchWriter(ctx, c, key, func(w *Writer) error {
			if _, err := w.refreshAccount(ctx, account); err != nil {
				return err
			}
			return w.Claim(ctx)
		})
	}
	switch {
	case err != nil:
		return fmt.Errorf("%w: another change came first, and the desk may take no payments until it runs or receives: %w", api.ErrInDoubt, err)
	case stuck:
		return fmt.Errorf("%w (if the desk was running, start it again)", members.ErrSuperseded)
	}
	return members.ErrSuperseded
}

// awaitsLostRemoval reports a chain that is paused or final under an earlier version of its account. One that has left reads no later one.
func awaitsLostRemoval(ctx context.Context, c *remote.Conn, key format.Key, account *format.Account) (bool, error) {
	_, public, err := c.LastPublic(ctx, key)
	if err != nil || !public.Final && (public.Leaving == nil || public.Leaving.Heir != nil) {
		return false, err
	}
	latest, err := c.Latest(ctx, key, account)
	return err == nil && latest.Version() > public.Roster.Version, err
}

// closeChain ends the chain of a desk that has left an account.
func closeChain(ctx context.Context, c *remote.Conn, key format.Key, account *format.Account, desk format.Address) error {
	_, _, err := link.Do[*wire.Claimed](ctx, c.Pool, link.Call{Body: &wire.Close{Account: *account, Desk: desk}, Key: &key}, nil)
	return err
}

// closeLeavers finishes the removals whose commands stopped after the amendment. The first so many desks that left are known to be closed.
// It returns how many are afterwards, and runs outside the loop.
func (w *Writer) closeLeavers(closed int) int {
	account := w.account.Load()
	for left := account.Roster().Left; closed < len(left); closed++ {
		standing, err := w.Client.Standing(w.Life, left[closed], false)
		if err == nil && !standing.Closed {
			err = closeChain(w.Life, w.Client, w.Key, account, left[closed])
		}
		if api.Passing(err) {
			break
		}
	}
	return closed
}
