package partition

import (
	"context"
	"fmt"
	"slices"
	"time"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/booking"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/money"
)

// ErrandEvery spaces out the tries of an errand that waits for a fact, or for room.
const ErrandEvery = 25 * time.Millisecond

// An errand is one step of the rules that a caller waits for.
type errand struct {
	rule      func(*booking.Draft) money.Verdict
	notBefore time.Time
	in        *api.Event // the transition that has it
	verdict   money.Verdict
	err       error
	done      bool
}

// CommitStep has the next draft take a step, and returns once that is committed. A refusal waits for the commit too,
// since only that shows that the draft's books were the chain's. The rule runs in the loop,
// and runs again if it Waits, has NoRoom or its transition is dropped. After ErrInDoubt it may yet commit.
func (w *Writer) CommitStep(ctx context.Context, rule func(*booking.Draft) money.Verdict) (money.Verdict, error) {
	e := &errand{rule: rule}
	w.Post(func() { w.duties.errands = append(w.duties.errands, e) })
	defer w.Post(func() {
		w.duties.errands = slices.DeleteFunc(w.duties.errands, func(other *errand) bool { return other == e })
	})
	if err := w.Await(ctx, func() bool { return e.done }); err != nil {
		return money.Verdict{}, fmt.Errorf("%w: %w", api.ErrInDoubt, err)
	}
	return e.verdict, e.err
}

// untilErrand returns how soon one wants a draft.
func (w *Writer) untilErrand(now time.Time) time.Duration {
	wait := never
	for _, e := range w.duties.errands {
		if e.in == nil && !e.done {
			wait = min(wait, max(e.notBefore.Sub(now), 0))
		}
	}
	return wait
}

func (w *Writer) draftErrands(now time.Time, d *booking.Draft) {
	hasRoom := d.Portion()
	for _, e := range w.duties.errands {
		if e.in != nil || e.done || now.Before(e.notBefore) || !hasRoom() {
			continue
		}
		if w.Leaving.final && !w.reconciling {
			e.verdict.Outcome, e.err, e.done = money.Refused, api.Invalid(ErrStandsStill), true
			continue
		}
		e.verdict = d.Step(func() money.Verdict { return e.rule(d) })
		if e.verdict.Done() {
			e.in, d.Needed = d.Event, true
		}
		e.notBefore = now.Add(ErrandEvery)
	}
}

// settleErrands ends those of a transition that has committed, or frees those of one that was dropped.
func (w *Writer) settleErrands(event *api.Event, committed bool) {
	for _, e := range w.duties.errands {
		if e.in == event {
			e.in, e.done, e.notBefore = nil, committed, w.Core.Now.Add(askAgainAfter)
		}
	}
}

// RecallAsDesk asks a wallet's home for a payment back. The answer is a note of KindReturn or KindDenial with this Ref.
func (w *Writer) RecallAsDesk(ctx context.Context, payee format.Address, ref slip.Ref) error {
	verdict, err := w.CommitStep(ctx, func(d *booking.Draft) money.Verdict { return d.Recall(payee, ref) })
	if err == nil && verdict.Outcome == money.Refused {
		return fmt.Errorf("%w: %w", api.ErrRefused, verdict.Reason)
	}
	return err
}

func (w *Writer) CommitEdit(ctx context.Context, edit func(*booking.Draft)) error {
	_, err := w.CommitStep(ctx, func(d *booking.Draft) money.Verdict { edit(d); return money.Verdict{} })
	return err
}
