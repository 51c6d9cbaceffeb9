package client

import (
	"bytes"
	"context"
	"errors"

	"noterelay.example/noterelay/internal/clientcore/writer"
)

// Pay debits the partition and pays a note, in a transition shared with other
// payments. The same id, the idempotency key, pays once; "" keeps no key. The
// chain carries its keys, so they outlive the state
// folder, and a writer that cannot rule out another folder's payment answers
// InDoubt in place of Refused. The error is the Result's. Bad input is ErrInvalid or ErrKeyReused.
// A writer with 131,072 payments or 64 MiB of memos open takes no more, and answers ErrBusy at once.
func (w *Writer) Pay(ctx context.Context, id string, p Payment) (Result, error) {
	results := make(chan Result, 1)
	if ctx.Err() == nil {
		w.PayAsync(id, p, func(r Result) { results <- r })
	}
	select {
	case r := <-results:
		return r.pair()
	case <-ctx.Done():
		return inDoubt(NoteID{}, context.Cause(ctx)).pair()
	}
}

// PayAsync is Pay that returns at once. It calls done once, from any goroutine; done must not block.
func (w *Writer) PayAsync(id string, p Payment, done func(Result)) {
	check := p.Check
	if w.options.Opaque {
		check = p.checkContent
	}
	if err := errors.Join(check(), checkID(id)); err != nil {
		done(refused(NoteID{}, err))
		return
	}
	p.Memo = bytes.Clone(p.Memo)
	next := newPayment(Outgoing{ID: id, Payment: p})
	if id != "" {
		next.Terms = p.fingerprint(w.client.net)
	}
	tell := func(r writer.Result) { done(resultOf(r)) }
	if w.crashed.Load() || !w.post(func() { w.core.Pay(next, tell) }) {
		tell(writer.NotTaken(id, ErrClosed))
	}
}

func newPayment(out Outgoing) *writer.Payment {
	return &writer.Payment{Content: &out, ID: out.ID, To: out.To, Bytes: len(out.Memo), NoteID: out.NoteID}
}

// Recall implements writer.Host.
func (w host) Recall(p *writer.Payment) (writer.Result, bool) {
	if result, known := w.Inherited(p); known {
		return result, true
	}
	var e entry
	switch found, err := get(w.book.store, idPrefix+p.ID, e.code); {
	case err != nil:
		return writer.Result{Outcome: writer.InDoubt, Cause: err}, true
	case !found:
		return writer.Result{}, false
	case e.fingerprint != p.Terms:
		return writer.KeyReused(p.ID), true
	case e.number == 0:
		return writer.Result{Outcome: writer.Refused, NoteID: e.note, Cause: closedKey(e.reason)}, true
	}
	return writer.Result{Outcome: writer.Saved, NoteID: e.note, Number: e.number}, true
}

// recoverPayments reopens the payments of a transition that the last process left.
func (w *Writer) recoverPayments(p *pending) error {
	for i, paid := range p.Paid {
		if paid.Memo == nil && w.options.Opaque {
			paid.Memo = p.signed.Outputs[i].Sealed
		}
		var e entry
		if _, err := get(w.book.store, idPrefix+paid.ID, e.code); err != nil {
			return err
		}
		payment := newPayment(paid)
		payment.Terms = e.fingerprint
		p.payments = append(p.payments, payment)
	}
	return nil
}
