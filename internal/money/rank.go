package money

import (
	"math"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/slip"
)

// A teller's thief can give its advices any number. But operators vouch for the transition that made each, and all
// those of a new key come after the thief's. So the later transition wins, and the number decides only within one.
//
// An earlier release held a statement, with no Ref, and sent it later than it was written. One may still wait.
// So such a statement goes by its number, and its transition only bounds its time.

// RankKey holds the rank of a wallet's View.
func RankKey(treasury format.Hash) string { return "E" + string(treasury[:]) }

// A rank says between which of its teller's transitions a View was true.
type rank struct {
	number   uint64 // the View's, which an earlier release may have changed since
	from, to uint64
	dated    slip.Time // by its teller, in the last whole advice
}

func (r *rank) Code(c *codec.Coder) {
	codec.Uint(c, &r.number)
	codec.Uint(c, &r.from)
	codec.Uint(c, &r.to)
	codec.Uint(c, &r.dated)
}

// hearRanked takes an advice from the wallet's home into its View.
func (d *Draft) hearRanked(stamp *format.Stamp, a *slip.Advice) {
	view := d.View(stamp.Account)
	r, _ := load[rank](d, RankKey(stamp.Account))
	held := a.Event == slip.Stated && a.Ref == slip.Ref{}
	if r.number != view.Number {
		r.to = math.MaxUint64
	}
	if stamp.Number < r.from || a.Number == 0 {
		return
	}
	overrules := !held && stamp.Number > r.to && (a.Number < view.Number || a.Number == view.Number && !a.Partial)
	if overrules {
		view.Number, view.Stale = 0, true
	}
	if view.hear(a) {
		r.number, r.to = view.Number, stamp.Number
		if !held {
			r.from = stamp.Number
		}
		if !a.Partial {
			r.dated = d.noteTime
		}
		d.put(ViewKey(stamp.Account), &view)
		d.put(RankKey(stamp.Account), &r)
	}
}

// MayBeLost reports whether something of that date may tell of a write that the operators' last recovery has lost.
func MayBeLost(dated, recovered slip.Time) bool { return dated < recovered }

// Doubt makes a View stale if it is from before the operators' last recovery, which may have lost the transition that it tells of.
// The teller then uses its numbers again, so its next advice wins whatever its rank. Only a draft that is never committed may do this.
func (d *Draft) Doubt(treasury format.Hash, recovered slip.Time) {
	view := d.View(treasury)
	r, _ := load[rank](d, RankKey(treasury))
	if view.Number > 0 && MayBeLost(r.dated, recovered) {
		view.Stale = true
		d.put(ViewKey(treasury), &view)
		d.put(RankKey(treasury), &rank{number: view.Number})
	}
}
