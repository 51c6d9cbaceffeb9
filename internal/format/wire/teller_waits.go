package wire

import (
	"maps"
	"slices"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
)

// maxTellerWaits is enough for the tellers of sixteen of the largest accounts.
const maxTellerWaits = 16 * format.MaxTellers

// A TellerWait is for how long the oldest note in a teller's mailbox has waited at least, or 0 if none waits.
type TellerWait struct {
	Teller format.Address
	Millis uint64
}

// TellerWaits name each teller once.
type TellerWaits []TellerWait

// Code implements codec.Value.
func (w *TellerWaits) Code(c *codec.Coder) {
	codec.Each(c, (*[]TellerWait)(w), maxTellerWaits, func(c *codec.Coder, wait *TellerWait) {
		wait.Teller.Code(c)
		codec.Uint(c, &wait.Millis)
	})
}

// Of returns one teller's wait, if it is known.
func (w TellerWaits) Of(teller format.Address) (millis uint64, known bool) {
	if i := slices.IndexFunc(w, func(wait TellerWait) bool { return wait.Teller == teller }); i >= 0 {
		return w[i].Millis, true
	}
	return 0, false
}

// With adds the tellers that another node of the operator tells of.
func (w TellerWaits) With(more TellerWaits) TellerWaits {
	all := slices.Clone(w)
	for _, wait := range more {
		if _, known := w.Of(wait.Teller); !known && len(all) < maxTellerWaits {
			all = append(all, wait)
		}
	}
	return all
}

// ListedTellers returns the tellers whose waits are told: those in the network file, which are public.
func ListedTellers(net *format.Network) (tellers []format.Address) {
	accounts := slices.SortedFunc(maps.Keys(net.Tellers), func(a, b format.Hash) int { return slices.Compare(a[:], b[:]) })
	for _, account := range accounts {
		tellers = append(tellers, net.Tellers[account]...)
	}
	return tellers[:min(len(tellers), maxTellerWaits)]
}
