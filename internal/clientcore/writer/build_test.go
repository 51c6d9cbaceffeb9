package writer

import (
	"testing"
	"time"
)

// An idleHost wants no transition for reasons of its own.
type idleHost struct{ Host }

func (idleHost) Due() time.Duration { return Never }

func TestManyPaymentsDoNotWaitForABusyOperatorsSpacing(t *testing.T) {
	m := New(Config{MaxPayments: 1000}, idleHost{}, nil, nil)
	m.claim.phase = held
	m.route.delay = commitDelay{fastest: time.Millisecond, usual: time.Second}
	for queued, want := range map[int]time.Duration{manyPayments - 1: maxPayEvery, manyPayments: payEvery, m.MaxPayments: 0} {
		m.payments.queue = make([]*Payment, queued)
		if got := m.due(); got != want {
			t.Errorf("%d payments wait %v, and not %v", queued, got, want)
		}
	}
}
