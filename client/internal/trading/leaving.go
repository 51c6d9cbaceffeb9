package trading

import (
	"cmp"
	"context"
	"math"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/booking"
	"noterelay.example/noterelay/client/internal/partition"
	"noterelay.example/noterelay/client/internal/tracing"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/offerlink"
	"noterelay.example/noterelay/internal/money"
)

// What comes for a desk that has left goes to its heir. So a desk leaves only once its chain has the verdict on each
// take, and that chain answers all its later calls.

// HasUnansweredTakes reports whether a desk has a take whose answer is neither in its chain nor in its mailbox.
func HasUnansweredTakes(ctx context.Context, w *partition.Writer) (bool, error) {
	open, err := w.FirstKeys(math.MaxInt, money.OpenTakeTable)
	if err != nil || len(open) == 0 {
		return false, err
	}
	t, err := traderIn(ctx, w, format.Hash{}, "")
	if err != nil {
		return false, err
	}
	books, err := booksAfter(ctx, w, &t, math.MaxInt)
	if err != nil {
		return false, err
	}
	for _, key := range open {
		if books.AwaitsAnswer(key) {
			return true, nil
		}
	}
	return false, books.Err()
}

// RecordAnswers has a desk that is leaving commit the verdicts that wait in its mailbox.
func RecordAnswers(ctx context.Context, w *partition.Writer) error {
	for note, err := range w.Client.Inbox(ctx, w.Key) {
		if err != nil {
			return err
		}
		opened := api.BookingOf(&note).Opened
		if note.Discarded != "" || !money.AnswersTake(opened) || w.ReadRecord(money.EndingKey(note.Ref)) != nil {
			continue
		}
		record := func(d *booking.Draft) money.Verdict { return d.RecordAnswer(opened) }
		if _, err := w.CommitStep(ctx, record); err != nil {
			return err
		}
	}
	return nil
}

// cancelAfterLeaving settles a cancel that a closed chain has denied. A desk that left by itself has no offer open.
func cancelAfterLeaving(
	ctx context.Context, w *partition.Writer, id string, link *offerlink.Link, doubt Cancelled,
) Cancelled {
	c, ref := w.Client, refOfOffer(w, id, link)
	left, _ := c.HasLeft(ctx, w.Key.Address()) // without an answer, the denial is all that is known
	if _, public, err := c.LastPublic(ctx, w.Key); err != nil || !left || !public.Final {
		return doubt
	}
	if link == nil {
		sent, err := tracing.FindAfter(ctx, c, w.Key, id, 0)
		if err == nil && sent.Outcome == api.Refused || tracing.LeftWithoutPaying(ctx, c, w.Key, id) {
			return noOffer(tracing.MadeNone)
		} else if err != nil {
			return doubt
		} else if why := tracing.WhyNoOffer(sent.Kind, true, false); why != "" {
			return noOffer(why)
		}
	}
	ending, err := tracing.RecordedEnding(ctx, c, w.Key, ref, 0)
	if err != nil {
		return doubt
	}
	ending = cmp.Or(ending, new(money.Ending)) // its heir has had the rest
	return Cancelled{Result: api.Result{Outcome: api.Saved, Ref: ref}, Asset: ending.Asset, Released: ending.Amount}
}
