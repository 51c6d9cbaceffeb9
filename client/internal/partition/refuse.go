package partition

import (
	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/booking"
	"noterelay.example/noterelay/client/internal/folder"
	"noterelay.example/noterelay/client/internal/layout"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/internal/clientcore/writer"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/keyed"
)

// A writer refuses an idempotency key with a payout that has no note, so that no other state folder pays it.
// Before its chain has begun, it puts the refusal after the key's record instead.
//
// A refusal that the chain lacks is a bar. This folder never pays a barred key, and asks the operators before it repeats the refusal.

const refusedElsewhere = "a writer with another state folder refused it"

// A barredError is the reason for a bar.
type barredError struct{ refusal api.StoredRefusal }

func (e barredError) Error() string {
	return e.refusal.Words + "; this state folder will not pay it, and a repeat tells whether another has"
}

// Refuse implements writer.Draft.
func (d drafting) Refuse(p *writer.Payment) writer.Place {
	w := d.writer
	wouldBegin := w.Tip().Number == 0 && w.Account() == nil && d.empty()
	switch {
	case !w.mayPay(p), d.draft.Change > booking.MaxSizeForPayments, d.draft.LowDisks:
		return writer.Nowhere
	case len(d.pending.Paid)+len(api.ExtrasOf(d.pending.Event).Refused) >= format.MaxOutputs: // a change lists no more payouts than that
		return writer.Nowhere
	case wouldBegin && (p.Aside || w.options.PrivateIDs):
		return writer.Aside
	case wouldBegin && !keyed.IsForPayment(p.ID): // a drawn key has no record that its payer would read
		if !w.reserving.asked[p] && len(w.reserving.asked) < remote.MaxReserving {
			w.ask(p, w.setAside)
		}
		return writer.Nowhere
	}
	api.ExtrasOf(d.pending.Event).Refused = append(api.ExtrasOf(d.pending.Event).Refused, p.ID)
	d.draft.Change += booking.PayoutBytes
	return writer.InDraft
}

// setAside puts a refusal after its key's record. If the key later joins an account, that desk must read each record too.
func (w *Writer) setAside(p *writer.Payment) (then func(), err error) {
	if _, err := w.Client.PutRecord(w.Life, keyed.AllIDsKey(w.Client.Net, w.Key), &keyed.Record{}); err != nil {
		return nil, err
	}
	side := keyed.RecordKey(w.Client.Net, w.Key, p.ID)
	record, err := w.Client.ReadRecord(w.Life, side)
	if err == nil && record == nil {
		err = remote.ErrRecordHidden
	}
	if err == nil {
		_, err = w.Client.Decide(w.Life, side, record, record.Refusing())
	}
	return func() { w.Core.SetAside(p) }, err
}

// recoverRefusals reopens the refusals of a transition that the last process left.
func (w *Writer) recoverRefusals(p *folder.Pending) error {
	for _, id := range api.ExtrasOf(p.Event).Refused {
		var e folder.Entry
		if _, err := layout.Get(w.Book.Store, layout.IDPrefix+id, e.Code); err != nil {
			return err
		}
		p.Payments = append(p.Payments, DeclinedPayment(id, keyed.Refusal(e.Fingerprint), e.Refusal))
	}
	return nil
}

// DeclinedPayment returns a payment of which nothing is left but its refusal.
func DeclinedPayment(id string, terms format.Hash, cause error) *writer.Payment {
	p := NewPayment([]api.Outgoing{{ID: id}})
	p.Terms, p.Declined, p.Reserved = terms, cause, true
	return p
}
