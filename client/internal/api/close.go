package api

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	AnswersEvery  = 200 * time.Millisecond
	membersAtOnce = 32
)

// ForEach does something for many members at once, and stops at the first error.
func ForEach[T any](ctx context.Context, all []T, do func(context.Context, int, T) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(membersAtOnce)
	for i, one := range all {
		group.Go(func() error { return do(ctx, i, one) })
	}
	return group.Wait()
}
