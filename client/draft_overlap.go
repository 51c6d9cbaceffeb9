package client

import (
	"math"
	"slices"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
)

// A wallet cannot tell which release made a payment, so a debt that is carried over may overlap the share that it had already.
// To lower the share could strand money. So the wallet records the overlap, and draws on that part last.

// recordOverlap precedes the addition of a carried debt to its desk's share. All that was there is in doubt, since a desk may carry over less than it paid.
func (d *draft) recordOverlap(note *Incoming) {
	backing := d.backing(note.Asset)
	i := backing.index(note.From)
	if i < 0 {
		return
	}
	var overlaps ledger.Backing
	d.load(ledger.OverlapKey(note.Asset), &overlaps)
	overlaps = slices.DeleteFunc(overlaps, func(s ledger.Share) bool { return s.Desk == note.From })
	if amount := backing[i].upTo(math.MaxUint64); amount > 0 && len(overlaps) < format.MaxPartitions {
		overlaps = append(overlaps, ledger.Share{Desk: note.From, Amount: amount})
		d.set(ledger.OverlapKey(note.Asset), codec.Encode(&overlaps))
	}
}

// withoutOverlaps returns what is sure of some shares. That is all, unless the wallet's shares add up to more than it holds.
func (d *draft) withoutOverlaps(some shares, asset string) shares {
	var overlaps ledger.Backing
	backed, held := total(d.backing(asset)), d.Balances.Of(asset)
	if backed.Cmp(held) <= 0 || !d.load(ledger.OverlapKey(asset), &overlaps) {
		return some
	}
	sure, surplus := slices.Clone(some), share{Amount: backed.Sub(held)} // no share is too large by more than that
	for _, overlap := range overlaps {
		if i := sure.index(overlap.Desk); i >= 0 {
			sure[i].Amount = sure[i].Amount.Sub64(sure[i].upTo(surplus.upTo(overlap.Amount)))
		}
	}
	return sure
}
