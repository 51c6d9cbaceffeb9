// Package pause waits in ways that a context can end.
package pause

import (
	"context"
	"time"
)

// For waits for d or until ctx ends, and reports whether ctx is still live.
func For(ctx context.Context, d time.Duration) bool {
	if d > 0 {
		select {
		case <-time.After(d):
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}

// Until calls done at an interval until it is true or fails, or ctx ends.
func Until(ctx context.Context, every time.Duration, done func() (bool, error)) error {
	for {
		if ok, err := done(); ok || err != nil {
			return err
		}
		if !For(ctx, every) {
			return ctx.Err()
		}
	}
}

// Sparingly repeats some work until ctx ends. Its pauses leave the work a tenth of the time at most.
func Sparingly(ctx context.Context, every time.Duration, work func() (took time.Duration)) {
	for rest := every; For(ctx, rest); {
		rest = max(every, 9*work())
	}
}
