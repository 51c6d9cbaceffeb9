package economy

import (
	"slices"

	"noterelay.example/noterelay/internal/format/slip"
)

// A guardedPayment is a payment or a deal that a guard must have seen, unless it is of the same device.
type guardedPayment struct {
	device *slip.Device // nil if it had no guard
	entry  uint64
}

// someGuard returns the guard of one of a wallet's three devices, which may lag behind the account, or else nil.
func (e *economy) someGuard(in *intent) *slip.Guard {
	if !e.chance(0.3) {
		return nil
	}
	number := e.oracle.account(in.teller, in.wallet.address).number()
	return &slip.Guard{Device: slip.Device{byte(e.rand.IntN(3))}, Seen: number - min(number, e.rand.Uint64N(8))}
}

// checkGuard holds a new order's verdict to all the payments and deals of its account.
func (j judge) checkGuard(a *account, o *slip.Order, paid bool) {
	missed := o.Guard != nil && slices.ContainsFunc(a.guarded, func(p guardedPayment) bool {
		return (p.device == nil || *p.device != o.Guard.Device) && p.entry > o.Guard.Seen
	})
	switch {
	case paid && missed:
		fail("paid what it must refuse", "%v's device has missed one of %v: %+v", a.holder, a.guarded, o.Guard)
	case j.verdict.Reason == slip.PaidSince && !missed:
		fail("false verdict", "%v's device has missed none of %v: %+v", a.holder, a.guarded, o.Guard)
	case paid && o.Guard != nil:
		a.guarded = append(a.guarded, guardedPayment{&o.Guard.Device, a.number() + 1})
	case paid:
		a.guarded = append(a.guarded, guardedPayment{nil, a.number() + 1})
	}
}
