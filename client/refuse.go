package client

import (
	"errors"

	"noterelay.example/noterelay/client/internal/layout"
	"noterelay.example/noterelay/client/internal/statestore"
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
type barredError string

func (e barredError) Error() string {
	return string(e) + "; this state folder will not pay it, and a repeat tells whether another has"
}

func putBar(p *writer.Payment, cause error) statestore.Edit {
	e := entry{fingerprint: p.Terms, note: p.NoteID, reason: cause.Error()}
	return layout.Put(layout.IDPrefix+p.ID, e.code)
}

// Refuse implements writer.Draft.
func (d drafting) Refuse(p *writer.Payment) writer.Place {
	w := d.writer
	wouldBegin := w.tip().Number == 0 && w.account.Load() == nil && d.empty()
	switch {
	case !w.mayPay(p), d.draft.Change > maxSizeForPayments, d.draft.lowDisks:
		return writer.Nowhere
	case len(d.pending.Paid)+len(d.pending.refused) >= format.MaxOutputs: // a change lists no more payouts than that
		return writer.Nowhere
	case wouldBegin && (p.Aside || w.options.PrivateIDs):
		return writer.Aside
	case wouldBegin && !keyed.IsForPayment(p.ID): // a drawn key has no record that its payer would read
		if !w.reserving.asked[p] && len(w.reserving.asked) < maxReserving {
			w.ask(p, w.setAside)
		}
		return writer.Nowhere
	}
	d.pending.refused = append(d.pending.refused, p.ID)
	d.draft.Change += payoutBytes
	return writer.InDraft
}

// setAside puts a refusal after its key's record. If the key later joins an account, that desk must read each record too.
func (w *Writer) setAside(p *writer.Payment) (then func(), err error) {
	if _, err := w.client.putRecord(w.life, keyed.AllIDsKey(w.client.net, w.key), &keyed.Record{}); err != nil {
		return nil, err
	}
	side := keyed.RecordKey(w.client.net, w.key, p.ID)
	record, err := w.client.readRecord(w.life, side)
	if err == nil && record == nil {
		err = errRecordHidden
	}
	if err == nil {
		_, err = w.client.decide(w.life, side, record, record.Refusing())
	}
	return func() { w.core.SetAside(p) }, err
}

// declined returns the payments whose keys the transition refuses.
func (p *pending) declined() []*writer.Payment { return p.payments[len(p.payments)-len(p.refused):] }

// recoverRefusals reopens the refusals of a transition that the last process left.
func (w *Writer) recoverRefusals(p *pending) error {
	for _, id := range p.refused {
		var e entry
		if _, err := layout.Get(w.book.store, layout.IDPrefix+id, e.code); err != nil {
			return err
		}
		p.payments = append(p.payments, declinedPayment(id, keyed.Refusal(e.fingerprint), e.reason))
	}
	return nil
}

// declinedPayment returns a payment of which nothing is left but its refusal.
func declinedPayment(id string, terms Hash, reason string) *writer.Payment {
	p := newPayment([]Outgoing{{ID: id}})
	p.Terms, p.Declined, p.Reserved = terms, errors.New(reason), true
	return p
}

// knowsIDs reports whether the store has any idempotency key, its own or inherited.
func (b *book) knowsIDs() (bool, error) {
	for _, letter := range []string{layout.IDPrefix, layout.PayoutPrefix} {
		if _, value, err := b.store.Next(letter, string(letter[0]+1)); err != nil || value != nil {
			return true, err
		}
	}
	return false, nil
}
