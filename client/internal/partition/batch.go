package partition

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/folder"
	"noterelay.example/noterelay/client/internal/layout"
	"noterelay.example/noterelay/client/internal/link"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/internal/clientcore/writer"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/seal"
)

// A Settlement is what became of an idempotency key.
type Settlement struct {
	api.Result
	NoteIDs []format.NoteID // one for each payment, in order, if it is saved
}

// PayAll makes a desk's payments in one transition, or none of them. The id, which is required, pays once
// for all of them, as Pay's does: a repeat must list the same payments in the same order. With one payment, this is Pay.
//
// Each payment is then a note of its own, which its recipient consumes, or sends back, by itself.
func (w *Writer) PayAll(ctx context.Context, id string, payments ...api.Payment) (Settlement, error) {
	if err := w.checkBatch(id, payments); err != nil {
		r := api.RefusalError(format.NoteID{}, err)
		return Settlement{Result: r}, r.Err
	}
	batch := make([]api.Outgoing, len(payments))
	for i, p := range payments {
		p.Memo = bytes.Clone(p.Memo)
		batch[i] = api.Outgoing{ID: id, Payment: p}
	}
	settled := make(chan Settlement, 1)
	if ctx.Err() == nil {
		w.Submit(batch, func(r api.Result) { settled <- w.withNotes(id, r) })
	}
	select {
	case s := <-settled:
		s = w.withForgottenNotes(ctx, id, s)
		return s, s.Err
	case <-ctx.Done():
		r := api.DoubtError(format.NoteID{}, context.Cause(ctx))
		return Settlement{Result: r}, r.Err
	}
}

func (w *Writer) checkBatch(id string, payments []api.Payment) error {
	if id == "" || len(payments) < 1 || len(payments) > api.MaxBatch {
		return api.Invalid(fmt.Errorf("give an idempotency key, and 1 to %d payments", api.MaxBatch))
	}
	memoBytes := 0
	for i, p := range payments {
		if err := w.checkPayment(p); err != nil {
			return fmt.Errorf("payment %d of %d: %w", i+1, len(payments), err)
		}
		if len(payments) > 1 && namesAccount(&p) {
			return api.Invalid(errors.New("only the key's own balance pays several payments under one id"))
		}
		memoBytes += len(p.Memo)
	}
	if memoBytes > seal.MaxMemo {
		return api.Invalid(fmt.Errorf("the memos have %d bytes in all, over the limit of %d", memoBytes, seal.MaxMemo))
	}
	return api.CheckID(id)
}

// termsOf tells whether an idempotency key is repeated with the same payments.
func termsOf(net *format.Network, batch []api.Outgoing) format.Hash {
	if api.IsBanks(&batch[0]) {
		return termsAsBank(net, batch[0])
	}
	if len(batch) == 1 {
		p := batch[0].Payment
		if batch[0].Kind == api.KindTake { // whose teller depends on the roster, so a repeat may have another
			p.To = format.Address{}
		}
		return api.Fingerprint(&p, net)
	}
	return net.Digest("payments", func(c *codec.Coder) {
		codec.Each(c, &batch, api.MaxBatch, func(c *codec.Coder, out *api.Outgoing) { api.CodePayment(&out.Payment, c) })
	})
}

// Lookup returns what became of the payments under an id, and pays nothing. While the writer works on them,
// they are InDoubt. The error is ErrUnknownKey if it has no record of the id, which does not close the id:
// a request may still be on its way. It knows what other state folders paid as of its last Claim or Prepare.
// It checks a stored outcome against the chain, as a repeat of Pay does.
func (w *Writer) Lookup(id string) (Settlement, error) {
	var r writer.Result
	var found bool
	if !w.InLoop(func() {
		r, found = writer.Result{Outcome: writer.InDoubt, Cause: errStillOpen}, w.Core.IsOpen(id)
		if !found {
			r, found = w.StoredResult(id, nil)
		}
	}) {
		return Settlement{}, link.ErrClosed
	}
	if _, barred := errors.AsType[barredError](r.Cause); barred || !found {
		switch paid, err := w.Reader.FindPayout(w.Life, id); {
		case err != nil:
			return Settlement{Result: api.DoubtError(format.NoteID{}, err)}, nil
		case paid != nil:
			r = PayoutResult(id, paid, nil, folder.RefusedLongAgo)
		case !found && errors.Is(w.Err(), api.ErrUnreconciled):
			return Settlement{Result: api.DoubtError(format.NoteID{}, w.Err())}, nil
		case !found:
			return Settlement{}, fmt.Errorf("%w: %.80q", api.ErrUnknownKey, id)
		}
	}
	settled := make(chan Settlement, 1)
	if !w.Post(func() { w.tellAgain(id, r, func(r writer.Result) { settled <- w.withNotes(id, w.ResultOf(r)) }) }) {
		return Settlement{}, link.ErrClosed
	}
	return w.settleUnlessLost(id, w.withForgottenNotes(w.Life, id, <-settled), nil), nil
}

var errStillOpen = errors.New("the writer is still working on it")

// withNotes adds the notes of a saved id, unless the store has forgotten any. Only the loop tells of such a one, so the store is open.
func (w *Writer) withNotes(id string, r api.Result) Settlement {
	if r.Outcome != api.Saved {
		return Settlement{Result: r}
	}
	notes, err := w.Reader.InheritedNotes(id)
	if err == nil && notes == nil {
		var e folder.Entry
		_, err = layout.Get(w.Book.Store, layout.IDPrefix+id, e.Code)
		if e.Number > 0 && e.Note == r.NoteID {
			notes = append([]format.NoteID{e.Note}, e.Further...)
		}
	}
	if err != nil {
		return Settlement{Result: api.DoubtError(r.NoteID, err)}
	}
	if _, ofPayout := api.PayoutIn(id); !ofPayout {
		r.Ref = remote.DeriveRef(w.Client.Net, w.Refs(), id, 0)
	}
	return Settlement{r, notes}
}
