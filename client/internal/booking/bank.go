package booking

import (
	"slices"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/internal/format/movement"
	"noterelay.example/noterelay/internal/money"
)

// payAsBank is PayBatch for a deposit, a settlement or the return of a payout.
func (d *Draft) payAsBank(batch []api.Outgoing) (money.Verdict, error) {
	out := &batch[0]
	payout, _ := api.PayoutIn(out.ID)
	d.ListOutputs(false)
	verdict := d.Step(func() money.Verdict {
		switch out.Kind {
		case api.KindSettlement:
			return d.SettlePayout(payout)
		case api.KindReturn:
			return d.ReturnPayout(payout, string(out.Memo))
		}
		p := money.Payment{To: out.To, Ref: out.Ref, Asset: out.Asset, Amount: out.Amount, Memo: out.Memo}
		return d.Deposit(p, out.Via)
	})
	if verdict.Outcome == money.Refused {
		return verdict, verdict.Reason
	}
	if verdict.Done() {
		d.listPaid(slices.Clone(batch), out.Kind)
		d.Change += movement.MaxBytes
	}
	return verdict, nil
}

// concludeAsBank marks the two notes that matter to a bank and its payers, though they bring no money.
func concludeAsBank(n *api.Incoming, verdict money.Verdict) {
	switch {
	case verdict.Outcome == money.Refused && n.Kind == api.KindDeclined:
		n.Discarded = api.ReasonDepositDeclined
	case n.Kind == api.KindSettlement && verdict == money.Verdict{}:
		n.Discarded = api.ReasonSettled
	}
}
