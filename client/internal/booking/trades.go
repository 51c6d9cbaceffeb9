package booking

import (
	"fmt"
	"slices"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/movement"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/money"
)

// payDeal is PayBatch for a desk's take, or for the shares of its offer.
func (d *Draft) payDeal(batch []api.Outgoing, terms slip.Deal) (money.Verdict, error) {
	d.ListOutputs(false)
	verdict := d.Step(func() money.Verdict { return d.Deal(api.DealAt(terms, batch[0].Ref, d.Facts.Now)) })
	switch o := terms.Order(); {
	case verdict.Reason == slip.LowBalance:
		return verdict, fmt.Errorf("%w: it is %s %s, and this needs %d", ledger.ErrOverdraft, d.Balances.Of(o.Asset), o.Asset, o.Amount)
	case verdict.Outcome == money.Refused:
		return verdict, verdict.Reason
	case verdict.Done():
		batch = slices.Clone(batch)
		batch[0].To = d.Outputs[d.listed].To // a take's teller, by the roster of this draft
		d.listPaid(batch, batch[0].Kind)
		d.Change += len(batch) * movement.MaxBytes
	}
	return verdict, nil
}
