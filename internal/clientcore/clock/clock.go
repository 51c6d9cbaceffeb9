// Package clock keeps the network's time at a client: what a node last told, carried on by the monotonic clock.
// So nothing that a client dates depends on how its machine's clock is set. ts/src/clock.ts is the same.
package clock

import (
	"cmp"
	"sync"
	"time"
)

const (
	// slack is how far two clocks may differ and still count as agreeing.
	slack = time.Second
	// exactWithin is how near the machine's clock must be to a time that is told, to count as the more exact of the two.
	// An answer is always a little late.
	exactWithin = 5 * time.Second
	// confirmAfter is how long the nodes must keep telling an earlier time before it is believed.
	// One answer that is behind may only have waited, as for a process that was paused.
	confirmAfter = 5 * time.Second
)

// A Moment is what the machine's two clocks read.
type Moment struct {
	Wall      time.Time
	Monotonic time.Duration // which may stand still while the machine sleeps
}

var began = time.Now()

// sleptSince returns how much further the machine's clock has moved than the monotonic one.
func (m Moment) sleptSince(earlier Moment) time.Duration {
	return m.Wall.Sub(earlier.Wall) - (m.Monotonic - earlier.Monotonic)
}

// Present reads the machine's clocks.
func Present() Moment {
	now := time.Now()
	return Moment{Wall: now.Round(0), Monotonic: now.Sub(began)}
}

// A Clock has heard nothing when it is zero. It is safe for concurrent use.
type Clock struct {
	mu     sync.Mutex
	told   time.Time
	at     Moment
	behind *Moment // since when all that it has heard has been earlier
	asleep *Moment // since when all that it has overheard may have been from before a sleep
}

// Now returns the network's time, and whether that is sure. It is not before a node has told it, when the machine's
// own stands in. Nor is it once the machine's clocks have parted, since the machine may have slept.
func (c *Clock) Now(now Moment) (_ time.Time, sure bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.read(now)
}

func (c *Clock) read(now Moment) (_ time.Time, sure bool) {
	if c.told.IsZero() {
		return now.Wall, false
	}
	passed := now.Monotonic - c.at.Monotonic
	return c.told.Add(passed), now.sleptSince(c.at).Abs() < slack
}

// Hear takes the time in any answer of a node's, in Unix milliseconds. With 0 it knew none.
// After what may have been a sleep, a time that does not show the sleep may have waited through it. That is believed only if it keeps coming.
func (c *Clock) Hear(millis uint64, now Moment) { c.hear(millis, now, false) }

// HearAnswer is Hear for the answer to a question, which is believed at once unless the machine has slept since it asked.
func (c *Clock) HearAnswer(millis uint64, asked, now Moment) {
	c.hear(millis, now, now.sleptSince(asked) < slack)
}

func (c *Clock) hear(millis uint64, now Moment, fresh bool) {
	if millis == 0 {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	told := time.UnixMilli(int64(millis))
	if now.Wall.Sub(told).Abs() < exactWithin {
		told = now.Wall
	}
	kept, _ := c.read(now)
	if slept := now.sleptSince(c.at); !fresh && !c.told.IsZero() && slept >= slack && kept.Add(slept).Sub(told) >= slack {
		c.asleep = cmp.Or(c.asleep, new(now))
		if now.Monotonic-c.asleep.Monotonic < confirmAfter {
			return
		}
	}
	c.asleep = nil
	switch {
	case c.told.IsZero(), told.After(kept):
	case kept.Sub(told) < slack: // which is the answer's delay, so the time need not go back
		told = kept
	case c.behind == nil || now.Monotonic-c.behind.Monotonic < confirmAfter:
		if c.behind == nil {
			c.behind = &now
		}
		c.told, c.at = kept, now
		return
	}
	c.told, c.at, c.behind = told, now, nil
}
