package money

import (
	"cmp"

	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/slip"
)

// A device cannot see another's order that still waits for the teller, and the teller takes waiting orders in any order.
// So only the teller can keep a person from making one purchase twice, on two devices.

// A madeEntry is an account's entry for a payment or a deal. After a recovery a teller uses lost numbers again,
// so it has the mark of the last one before it.
type madeEntry struct {
	number uint64
	mark   slip.Time
}

func (d *Draft) nextEntry(a *account) madeEntry { return madeEntry{a.Number + 1, d.facts.Mark} }

// isMissedBy reports whether a device knew nothing of it, given that device's last verdict.
func (e madeEntry) isMissedBy(seen uint64, dated slip.Time) bool {
	return e.number > seen || MayBeLost(dated, e.mark)
}

// guarded is what a teller keeps of the guarded orders that it has made from one account.
type guarded struct {
	device slip.Device // of the last one
	last   madeEntry
	others madeEntry // the last one from any other device
}

func guardKey(w slip.Wallet) string { return GuardTable + string(w[:]) }

func (g *guarded) Code(c *codec.Coder) {
	c.Fixed(g.device[:])
	codec.Uint(c, &g.last.number)
	codec.Uint(c, &g.others.number)
	if g.last.mark > 0 || c.More() {
		codec.Uint(c, &g.last.mark)
		codec.Uint(c, &g.others.mark)
	}
}

// passGuard records a payment or a deal as the next entry of an account that the caller will store, unless its device
// has missed another's. One with no guard may be any device's.
func (d *Draft) passGuard(a *account, guard *slip.Guard) bool {
	if guard == nil {
		a.unguarded = d.nextEntry(a)
		return true
	}
	g, _ := load[guarded](d, guardKey(a.wallet))
	if g.device != guard.Device {
		g.others = g.last
	}
	dated := cmp.Or(guard.Dated, d.noteTime)
	if g.others.isMissedBy(guard.Seen, dated) || a.unguarded.isMissedBy(guard.Seen, dated) {
		return false
	}
	d.put(guardKey(a.wallet), &guarded{guard.Device, d.nextEntry(a), g.others})
	return true
}
