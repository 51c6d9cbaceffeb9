package money

import (
	"testing"

	"noterelay.example/noterelay/internal/format/slip"
)

func TestOnlyAFreezeStandsBesideAThaw(t *testing.T) {
	for limitsOnly, want := range map[bool]Outcome{true: Paid, false: Refused} {
		c := newChain(teller)
		c.book(t, Credited, wages(alice, "USD", 5))
		set := func(control slip.Control) {
			control.Wallet = alice
			control.Tag = ControlTag(c.SignerKey, bob, control)
			c.book(t, Read, &Note{From: bob, Slip: &control})
		}
		set(slip.Control{Controls: slip.Controls{Version: 1, Frozen: true}})
		set(slip.Control{Controls: slip.Controls{Version: 2}})
		rival := slip.Control{Controls: slip.Controls{Version: 2, Frozen: true, Limits: []slip.Limit{{Asset: "USD"}}}}
		rival.LimitsOnly = limitsOnly
		set(rival)
		c.book(t, want, purchase(alice, 1, shop, "USD", 1))
	}
}
