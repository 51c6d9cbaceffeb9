package bench

import (
	"context"
	"fmt"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"noterelay.example/noterelay/internal/pause"
)

const (
	atOnce    = 1024             // jobs off the clock
	tellEvery = 10 * time.Second // how often a long step says how far it is
)

// each runs job for 0 to count-1, many at once, and returns the first error.
func each(ctx context.Context, count int, job func(context.Context, int) error) error {
	return eachUpTo(ctx, atOnce, count, job)
}

// eachUpTo is each with at most limit jobs at once.
func eachUpTo(ctx context.Context, limit, count int, job func(context.Context, int) error) error {
	group, inner := errgroup.WithContext(ctx)
	group.SetLimit(limit)
	for i := 0; i < count && inner.Err() == nil; i++ {
		group.Go(func() error { return job(inner, i) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}

// eachDesk is each for the desks that this process runs.
func (r *run) eachDesk(ctx context.Context, job func(context.Context, *desk) error) error {
	return each(ctx, len(r.desks), func(ctx context.Context, i int) error {
		if r.desks[i] == nil {
			return nil
		}
		if err := job(ctx, r.desks[i]); err != nil {
			return fmt.Errorf("desk %d: %w", i, err)
		}
		return nil
	})
}

// eachWallet is each for a step that opens or reads chains, which may be very many.
func (r *run) eachWallet(ctx context.Context, what string, count int, job func(context.Context, int) error) error {
	var done atomic.Int64
	defer r.tellProgress(ctx, &done, count, what)()
	// A wallet's session mostly waits for round trips, so a larger machine has room for more of them.
	limit := min(max(256*runtime.GOMAXPROCS(0), atOnce), 4*atOnce)
	return eachUpTo(ctx, limit, count, func(ctx context.Context, i int) error {
		defer done.Add(1)
		return job(ctx, i)
	})
}

// tellProgress logs how far a step is, which may take minutes and would look like a hang.
func (r *run) tellProgress(ctx context.Context, done *atomic.Int64, count int, what string) (stop func()) {
	return inBackground(ctx, func(ctx context.Context) {
		for pause.For(ctx, tellEvery) {
			r.options.Log("%d of %d %s", done.Load(), count, what)
		}
	})
}
