package books

import (
	"maps"
	"math/big"
	"slices"

	"noterelay.example/noterelay/internal/format"
)

// A recovery can lose a payout or a deposit, and keep the record of whoever made it. A bank gives no answer, so only
// its figure shows that: it has more than the total. Such a shortfall is a Loss with no Members.

// IsAtBank reports a loss on the way to a bank, or from one.
func (l *Loss) IsAtBank() bool { return l.Members == [2]format.Address{} }

// Shortfalls returns by how much the totals are below the expected ones, if the close has no other fault.
func (v *Verdict) Shortfalls(expected map[string]string) (all []Loss) {
	isOther := func(f Fault) bool { return f.Kind != Unexpected }
	if !v.IsClosed() || len(v.Abandoned) > 0 || slices.ContainsFunc(v.Faults, isOther) {
		return nil
	}
	for _, asset := range slices.Sorted(maps.Keys(expected)) {
		i := slices.IndexFunc(v.Totals, func(t Total) bool { return t.Asset == asset })
		want, isNumber := new(big.Int).SetString(expected[asset], 10)
		if i < 0 || !isNumber || want.BitLen() > 8*padBytes {
			continue
		}
		if short := (Amount{want}).minus(v.Totals[i].Total.plus(v.Totals[i].Lost)); short.Sign() > 0 {
			all = append(all, Loss{Asset: asset, Amount: short})
		}
	}
	return all
}

// WithShortfalls returns the call that also writes these off.
func (k *Call) WithShortfalls(shortfalls []Loss) *Call {
	next := *k
	next.Losses = slices.Clone(k.Losses)
	for _, l := range shortfalls {
		if i, listed := slices.BinarySearchFunc(next.Losses, l, compareLosses); listed {
			next.Losses[i].Amount = next.Losses[i].Amount.plus(l.Amount)
		} else {
			next.Losses = slices.Insert(next.Losses, i, l)
		}
	}
	return &next
}

// SameLosses reports whether two lists are equal.
func SameLosses(a, b []Loss) bool {
	return slices.EqualFunc(a, b, func(a, b Loss) bool {
		return compareLosses(a, b) == 0 && a.Amount.minus(b.Amount).IsZero()
	})
}

// writeOffShortfalls adds the call's to the losses, and to the sources, where the banks' figures have them.
func (j *judging) writeOffShortfalls(sources map[string][]Source) {
	for _, l := range j.call.Losses {
		if l.IsAtBank() && l.Amount.Sign() > 0 {
			j.Losses = append(j.Losses, l)
			sources[l.Asset] = append(sources[l.Asset], Source{Kind: KeptByBanks, Deposits: l.Amount})
		}
	}
}
