package closing

import (
	"context"
	"time"

	"noterelay.example/noterelay/client/internal/booking"
	"noterelay.example/noterelay/client/internal/history"
	"noterelay.example/noterelay/client/internal/partition"
	"noterelay.example/noterelay/internal/money"
	"noterelay.example/noterelay/internal/pause"
)

const (
	day = 24 * time.Hour
	// dayLook is how soon a member notices that the time was set, or tries again to end a day.
	dayLook = 5 * time.Second
)

// EndPeriod makes the statements up to a past time final. If the chain has begun and has no later transition, it writes an empty one.
func EndPeriod(ctx context.Context, w *partition.Writer, end time.Time) error {
	head := w.Last().Number
	if err := w.Client.AwaitTime(ctx); err != nil || head == 0 || end.After(w.Client.Now()) {
		return err
	}
	if passed, err := history.HasPassed(ctx, w.Client, w.Key, end, head); passed || err != nil {
		return err
	}
	_, err := w.CommitStep(ctx, func(*booking.Draft) money.Verdict { return money.Verdict{} })
	return err
}

// EndDays ends each day in UTC that passes while a member runs, for readers who have only its key.
func EndDays(ctx context.Context, w *partition.Writer) {
	var ended time.Time // the last midnight that needs nothing more
	for wait := time.Duration(0); pause.For(ctx, wait); {
		now := w.Client.Now()
		midnight := now.Truncate(day)
		wait = min(midnight.Add(day).Sub(now), dayLook)
		switch {
		case !w.Client.KnowsTime():
			wait = dayLook / 10
		case ended.IsZero(), !midnight.After(ended), w.Account() == nil, EndPeriod(ctx, w, midnight) == nil:
			ended = midnight
		}
	}
}
