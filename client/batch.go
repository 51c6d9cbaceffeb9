package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"

	"noterelay.example/noterelay/client/internal/crumb"
	"noterelay.example/noterelay/client/internal/layout"
	"noterelay.example/noterelay/internal/clientcore/writer"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
)

// A batch is several payments under one idempotency key. The writer's state machine sees it as one
// payment, so it is queued, refused and repeated as a whole, and one transition holds all of it.
// In an event, it is a row of payments with the same ID.

// MaxBatch is the most payments in one PayAll. With MaxMemo for all their memos,
// a batch fits into a transition whatever notes that has consumed.
const MaxBatch = 256

var errBatchNeedsDesk = errors.New("only a desk can pay several payments together")

// A Settlement is what became of an idempotency key.
type Settlement struct {
	Result
	NoteIDs []NoteID // one for each payment, in order, if it is saved
}

// PayAll makes a desk's payments in one transition, or none of them. The id, which is required, pays once
// for all of them, as Pay's does: a repeat must list the same payments in the same order. With one payment, this is Pay.
//
// Each payment is then a note of its own, which its recipient consumes, or sends back, by itself.
func (w *Writer) PayAll(ctx context.Context, id string, payments ...Payment) (Settlement, error) {
	if err := w.checkBatch(id, payments); err != nil {
		r := refused(NoteID{}, err)
		return Settlement{Result: r}, r.Err
	}
	batch := make([]Outgoing, len(payments))
	for i, p := range payments {
		p.Memo = bytes.Clone(p.Memo)
		batch[i] = Outgoing{ID: id, Payment: p}
	}
	settled := make(chan Settlement, 1)
	if ctx.Err() == nil {
		w.submit(batch, func(r Result) { settled <- w.withNotes(id, r) })
	}
	select {
	case s := <-settled:
		s = w.withForgottenNotes(ctx, id, s)
		return s, s.Err
	case <-ctx.Done():
		r := inDoubt(NoteID{}, context.Cause(ctx))
		return Settlement{Result: r}, r.Err
	}
}

func (w *Writer) checkBatch(id string, payments []Payment) error {
	if id == "" || len(payments) < 1 || len(payments) > MaxBatch {
		return invalid(fmt.Errorf("give an idempotency key, and 1 to %d payments", MaxBatch))
	}
	memoBytes := 0
	for i, p := range payments {
		if err := w.checkPayment(p); err != nil {
			return fmt.Errorf("payment %d of %d: %w", i+1, len(payments), err)
		}
		memoBytes += len(p.Memo)
	}
	if memoBytes > MaxMemo {
		return invalid(fmt.Errorf("the memos have %d bytes in all, over the limit of %d", memoBytes, MaxMemo))
	}
	return checkID(id)
}

// termsOf tells whether an idempotency key is repeated with the same payments.
func termsOf(net *Network, batch []Outgoing) Hash {
	if len(batch) == 1 {
		return batch[0].fingerprint(net)
	}
	return net.Digest("payments", func(c *codec.Coder) {
		codec.Each(c, &batch, MaxBatch, func(c *codec.Coder, out *Outgoing) { out.code(c) })
	})
}

// batchKey returns the key of the payout that records a batch's payment at an index.
// The first has the key of a lone payment, so that a writer which knows no batches still finds the id used.
func batchKey(net *Network, id string, index int) [16]byte {
	if index == 0 {
		return payoutKey(net, id)
	}
	place := uint16(index)
	digest := net.Digest("further payment", func(c *codec.Coder) {
		c.Text(&id, MaxID)
		codec.Uint(c, &place)
	})
	return [16]byte(digest[:])
}

// batches yields the event's payments as they were asked for, with their places among the state machine's payments.
func (e *Event) batches() iter.Seq2[int, []Outgoing] {
	return func(yield func(int, []Outgoing) bool) {
		for i, rest := 0, e.Paid; len(rest) > 0; i++ {
			n := 1
			for n < len(rest) && rest[0].ID != "" && rest[n].ID == rest[0].ID {
				n++
			}
			if !yield(i, rest[:n]) {
				return
			}
			rest = rest[n:]
		}
	}
}

// Lookup returns what became of the payments under an id, and pays nothing. While the writer works on them,
// they are InDoubt. The error is ErrUnknownKey if it has no record of the id, which does not close the id:
// a request may still be on its way. It knows what other state folders paid as of its last Claim or Prepare.
// It checks a stored outcome against the chain, as a repeat of Pay does.
func (w *Writer) Lookup(id string) (Settlement, error) {
	var r writer.Result
	var found bool
	if !w.inLoop(func() {
		r, found = writer.Result{Outcome: writer.InDoubt, Cause: errStillOpen}, w.core.IsOpen(id)
		if !found {
			r, found = w.recall(id, nil)
		}
	}) {
		return Settlement{}, ErrClosed
	}
	if _, barred := errors.AsType[barredError](r.Cause); barred || !found {
		switch paid, err := w.findPayout(w.life, id); {
		case err != nil:
			return Settlement{Result: inDoubt(NoteID{}, err)}, nil
		case paid != nil:
			r = payoutResult(id, paid, nil, refusedLongAgo)
		case !found:
			return Settlement{}, fmt.Errorf("%w: %.80q", ErrUnknownKey, id)
		}
	}
	settled := make(chan Settlement, 1)
	if !w.post(func() { w.tellAgain(id, r, func(r writer.Result) { settled <- w.withNotes(id, w.resultOf(r)) }) }) {
		return Settlement{}, ErrClosed
	}
	return w.settleUnlessLost(id, w.withForgottenNotes(w.life, id, <-settled), nil), nil
}

var errStillOpen = errors.New("the writer is still working on it")

// withNotes adds the notes of a saved id, unless the store has forgotten any. Only the loop tells of such a one, so the store is open.
func (w *Writer) withNotes(id string, r Result) Settlement {
	if r.Outcome != Saved {
		return Settlement{Result: r}
	}
	notes, err := w.inheritedNotes(id)
	if err == nil && notes == nil {
		var e entry
		_, err = layout.Get(w.book.store, layout.IDPrefix+id, e.code)
		if e.number > 0 && e.note == r.NoteID {
			notes = append([]NoteID{e.note}, e.further...)
		}
	}
	if err != nil {
		return Settlement{Result: inDoubt(r.NoteID, err)}
	}
	r.Ref = refOf(w.client.net, w.refs(), id, 0)
	return Settlement{r, notes}
}

// inheritedNotes returns the notes that the chain records for an id, as far as the writer has read it.
func (w *Writer) inheritedNotes(id string) (notes []NoteID, err error) {
	for {
		var paid ledger.PastPayout
		key := batchKey(w.client.net, id, len(notes))
		found, err := layout.Get(w.book.store, layout.PayoutPrefix+string(key[:]), paid.Code)
		if err != nil {
			return nil, err
		} else if !found {
			if forgotten, err := crumb.Find(w.book.store, key); forgotten > 0 || err != nil {
				return nil, err
			}
			return notes, nil
		}
		notes = append(notes, paid.Note)
	}
}
