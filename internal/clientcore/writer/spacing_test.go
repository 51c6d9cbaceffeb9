package writer

import (
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format/wire"
)

// An idleHost wants no transition for reasons of its own.
type idleHost struct{ Host }

func (idleHost) Due() time.Duration { return Never }

func TestPaymentsWaitInProportionToWhatTheirTransitionCosts(t *testing.T) {
	const ms = time.Millisecond
	queue := [wire.Classes]wire.Window{wire.ChainClass: {Queued: 40}}
	polls := [wire.Classes]wire.Window{wire.ReadClass: {Queued: 200}}
	for name, c := range map[string]struct {
		grant    wire.Grant
		payments int
		want     time.Duration
	}{
		"a prompt operator":            {wire.Grant{}, fixedCost, leastSpacing / 2},
		"one that holds polls back":    {wire.Grant{Windows: polls}, fixedCost, leastSpacing / 2},
		"queues, wherever they are":    {wire.Grant{Windows: queue, Disk: 4, Peers: 16}, fixedCost, (leastSpacing + 60*ms) / 2},
		"an overload":                  {wire.Grant{Peers: 1000}, fixedCost, mostSpacing / 2},
		"many payments in an overload": {wire.Grant{Peers: 1000}, 9 * fixedCost, mostSpacing / 10},
		"a full transition":            {wire.Grant{Peers: 1000}, 1000, 0},
	} {
		m := New(Config{MaxPayments: 1000}, idleHost{}, nil, nil)
		m.claim.phase, m.route.grant, m.payments.queue = held, c.grant, make([]*Payment, c.payments)
		if got := m.due(); got != c.want {
			t.Errorf("%s: they wait %v, and not %v", name, got, c.want)
		}
	}
}
