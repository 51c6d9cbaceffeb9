package money

import (
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/slip"
)

// A device cannot see another's order that still waits for the teller, and the teller takes waiting orders in any order.
// So only the teller can keep a person from making one purchase twice, on two devices.

// guarded is what a teller keeps of the guarded orders that it has paid from one account.
type guarded struct {
	device slip.Device // of the last one
	last   uint64      // its entry
	others uint64      // the entry of the last one from any other device
}

func guardKey(w slip.Wallet) string { return GuardTable + string(w[:]) }

func (g *guarded) Code(c *codec.Coder) {
	c.Fixed(g.device[:])
	codec.Uint(c, &g.last)
	codec.Uint(c, &g.others)
}

// passGuard records a payment or a take as the next entry of an account that the caller will store, unless its device
// has missed another's. One with no guard may be any device's.
func (d *Draft) passGuard(a *account, guard *slip.Guard) bool {
	entry := a.Number + 1
	if guard == nil {
		a.Unguarded = entry
		return true
	}
	g, _ := load[guarded](d, guardKey(a.wallet))
	if g.device != guard.Device {
		g.others = g.last
	}
	seen := guard.Seen
	if MayBeLost(d.noteTime, d.reconciled().Mark) { // it may name an entry that was lost, whose number is in use again
		seen = 0
	}
	if max(g.others, a.Unguarded) > seen {
		return false
	}
	d.put(guardKey(a.wallet), &guarded{guard.Device, entry, g.others})
	return true
}
