package booking

import (
	"cmp"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/movement"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/money"
	"noterelay.example/noterelay/internal/money/suspense"
)

// RebookSurvivor books a note that has outlasted its transition, and has the chain record the debit and the id.
func (d *Draft) RebookSurvivor(r api.Rebooked) money.Verdict {
	if r.Parcel != nil {
		return d.rebookParcel(r.Parcel, r.To)
	}
	survivor := api.ForRules(&r.Survivor)
	if r.Paid != nil {
		survivor.Refunds = new(refunds(r.Paid))
	}
	verdict := d.Rebook(survivor)
	if verdict.Outcome == money.Paid {
		if r.Payout != nil { // one with no note would be a refusal
			r.Payout.Note = cmp.Or(r.Payout.Note, api.NoteIDOf(r.Ref))
		}
		d.Change += PayoutBytes + movement.MaxBytes + len(r.Asset)
		api.ExtrasOf(d.Event).Rebooked = append(api.ExtrasOf(d.Event).Rebooked, r)
	}
	return verdict
}

// rebookParcel also records an estate's heir, to which the rest must go.
func (d *Draft) rebookParcel(p *money.Parcel, holder format.Address) money.Verdict {
	verdict := d.RebookParcel(p, holder)
	if estate, is := p.Slip.(*slip.Estate); is && estate.Version == 0 && verdict.Outcome == money.Paid {
		suspense.DropHanded(d.Draft, estate)
		d.NeedHeir()
		d.Set(ledger.HandedKey(p.Number, p.Index), codec.Encode(&ledger.Handed{To: holder, Note: p.Note}))
	}
	return verdict
}
