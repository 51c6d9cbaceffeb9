package booking

import (
	"cmp"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/internal/format/movement"
	"noterelay.example/noterelay/internal/money"
)

// RebookSurvivor books a note that has outlasted its transition, and has the chain record the debit and the id.
func (d *Draft) RebookSurvivor(r api.Rebooked) money.Verdict {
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
