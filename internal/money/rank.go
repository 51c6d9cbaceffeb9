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
// A held statement leaves later than it was written. So it goes by its number, and its transition only bounds its time.

// RankKey holds the rank of a wallet's View.
func RankKey(treasury format.Hash) string { return "E" + string(treasury[:]) }

// A rank says between which of its teller's transitions a View was true.
type rank struct {
	number   uint64 // the View's, which an earlier release may have changed since
	from, to uint64
}

func (r *rank) Code(c *codec.Coder) {
	codec.Uint(c, &r.number)
	codec.Uint(c, &r.from)
	codec.Uint(c, &r.to)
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
		d.put(ViewKey(stamp.Account), &view)
		d.put(RankKey(stamp.Account), &r)
	}
}
