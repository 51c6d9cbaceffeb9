package writer

import (
	"testing"
	"time"
)

// An idleHost wants no transition for reasons of its own.
type idleHost struct{ Host }

func (idleHost) Due() time.Duration { return Never }

func TestPaymentsWaitInProportionToWhatTheirTransitionCosts(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		waits    time.Duration
		payments int
		want     time.Duration
	}{
		"a prompt operator":            {0, fixedCost, leastSpacing / 2},
		"one with queues":              {60 * ms, fixedCost, (leastSpacing + 60*ms) / 2},
		"an overload":                  {time.Second, fixedCost, mostSpacing / 2},
		"many payments in an overload": {time.Second, 9 * fixedCost, mostSpacing / 10},
		"a full transition":            {time.Second, 1000, 0},
	} {
		m := New(Config{MaxPayments: 1000}, idleHost{}, nil, nil)
		m.claim.phase, m.route.waits, m.payments.queue = held, c.waits, make([]*Payment, c.payments)
		if got := m.due(); got != c.want {
			t.Errorf("%s: they wait %v, and not %v", name, got, c.want)
		}
	}
}
