package leaving

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/members"
	"noterelay.example/noterelay/client/internal/partition"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/client/internal/trading"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/ledger"
)

// TakeLeave returns the farewell of the desk that a proposal removes, or ErrStranded unless key can show that it has nothing left.
// Only a desk's own key can see that. Its signature does not tell, since money may have come to it after it signed.
func TakeLeave(ctx context.Context, c partition.Opener, key format.Key, p *format.Proposal) (*format.Farewell, error) {
	for _, desk := range p.Leavers() {
		if desk != key.Address() {
			return nil, fmt.Errorf("%w: only %v can see whether it holds any, so have that desk apply the change, and remove one desk at a time", members.ErrStranded, desk)
		}
	}
	if left, err := c.HasLeft(ctx, key.Address()); err != nil || left { // this is a repeat
		return nil, err
	}
	farewell, err := members.FarewellOf(ctx, c.Conn, key, &p.Account)
	if err != nil || farewell != nil && !remote.WasRecovered(key) { // a thief's shows nothing
		return farewell, err
	}
	err = partition.WithScratchWriter(ctx, c, key, func(w *partition.Writer) error {
		if err := checkWoundUp(ctx, w); err != nil || farewell != nil { // which fences nobody
			return err
		}
		return StandStill(ctx, w, &p.Account)
	})
	if err != nil && ctx.Err() != nil && !errors.Is(err, api.ErrInDoubt) && !members.TurnsDown(err) {
		return nil, fmt.Errorf("%w: the desk may be leaving, and then takes no payments, so apply the change again: %w", api.ErrInDoubt, err)
	}
	if err == nil {
		farewell, err = members.FarewellOf(ctx, c.Conn, key, &p.Account)
	}
	if err == nil && farewell == nil {
		err = members.ErrSuperseded // which has set the desk free
	}
	return farewell, err
}

// StandStill pauses the desk, checks it again, and makes its final transition under a version of its account.
// A running writer may have consumed something since the first check, and is fenced only now.
func StandStill(ctx context.Context, w *partition.Writer, account *format.Account) error {
	if err := w.Claim(ctx); err != nil {
		return err
	}
	w.InLoop(func() {
		w.LearnAccount(account)
		w.Leaving.Pauses = true
	})
	return leaveIf(ctx, w, nil, func() error {
		if err := trading.RecordAnswers(ctx, w); err != nil {
			return err
		}
		step := &partition.LastStep{After: w.State().Number, Final: ledger.Final{Version: account.Version()}}
		if err := checkWoundUp(ctx, w); err != nil {
			return fmt.Errorf("%w. If the desk was running, start it again", err)
		}
		if err := members.LookLast(ctx, w.Client, w.Key); err != nil {
			return err
		}
		var err error
		w.InLoop(func() { step.Leaving = *cmp.Or(w.StatedLeaving(), new(format.Leaving)) })
		step.Bequest, step.Leaving.Heir, err = planBequest(ctx, w, step.Leaving.Heir)
		if err != nil {
			return err
		}
		return w.CommitLastStep(ctx, step)
	})
}

// resume ends the pause or the final state of a desk whose removal has lost, in case no writer runs that would.
// It returns ErrSuperseded once the desk goes on as before.
func resume(ctx context.Context, c partition.Opener, key format.Key, account *format.Account) error {
	stuck, err := awaitsLostRemoval(ctx, c.Conn, key, account)
	if stuck {
		err = partition.WithScratchWriter(ctx, c, key, func(w *partition.Writer) error {
			if _, err := w.RefreshAccount(ctx, account); err != nil {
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
