package history

import (
	"context"
	"time"

	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/internal/format"
)

// HasPassed reports whether a chain with this head can gain no transition that was signed before a time.
// One may commit long after it was signed, so only a later one shows that, or the end of the chain.
func HasPassed(ctx context.Context, c *remote.Conn, key format.Key, t time.Time, head uint64) (bool, error) {
	if head == 0 {
		return false, nil
	}
	line := timeline{client: c, key: key, times: map[uint64]time.Time{}}
	signed, err := line.at(ctx, head)
	if err != nil {
		return false, err
	}
	if !signed.Before(t) && signed.Before(c.Now().Add(steadyStep)) { // what an earlier release's fast clock dated shows nothing
		return true, nil
	}
	standing, err := c.Standing(ctx, key.Address(), false)
	if err != nil || !standing.Closed {
		return false, err
	}
	last, err := c.Head(ctx, key, key.Address())
	return last.Number == head, err
}
