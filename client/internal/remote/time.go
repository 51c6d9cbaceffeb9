package remote

import (
	"context"
	"time"
)

// Now returns the network's time, which is the median of the operators' clocks. It asks nobody.
// Until some call has been served, the machine's own clock stands in, so call AwaitTime before dating anything.
func (c *Conn) Now() time.Time {
	now, _ := c.time()
	return now
}

// KnowsTime reports whether Now is sure.
func (c *Conn) KnowsTime() bool {
	_, sure := c.time()
	return sure
}

// AwaitTime makes Now sure. It asks a node only if it must.
func (c *Conn) AwaitTime(ctx context.Context) error {
	if c.KnowsTime() {
		return nil
	}
	return c.Pool.AskTime(ctx)
}

func (c *Conn) time() (now time.Time, sure bool) {
	if c.FakeNow != nil {
		return c.FakeNow(), true
	}
	return c.Pool.Time()
}
