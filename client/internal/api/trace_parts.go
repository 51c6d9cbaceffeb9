package api

import (
	"cmp"
)

// MarkReturned sets the fate of a leg of which so much has come back in all. An amount that is not known counts as the whole.
func (leg *Leg) MarkReturned(asset string, amount uint64, reason string) {
	if amount == 0 || amount >= leg.Amount && cmp.Or(leg.Asset, asset) == asset {
		leg.Fate, leg.Reason = Returned, reason
	} else if leg.Fate != Returned {
		leg.Fate, leg.Reason = PartlyReturned, reason
	}
}
