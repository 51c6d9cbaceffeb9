package partition

import (
	"context"
	"errors"
	"slices"
	"time"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/history"
	"noterelay.example/noterelay/client/internal/layout"
	"noterelay.example/noterelay/client/internal/tracing"
	"noterelay.example/noterelay/internal/clientcore/writer"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/money"
)

// tellUnlessLost passes on the result of a batch that was saved before this call asked for it.
func (w *Writer) tellUnlessLost(batch []api.Outgoing, saved api.Result, tell func(api.Result)) {
	w.repeats.searching.Add(1)
	go func() {
		id, s := batch[0].ID, Settlement{saved, []format.NoteID{saved.NoteID}}
		if len(batch) > 1 {
			s = w.withForgottenNotes(w.Client.Pool.Life(), id, w.withNotes(id, saved))
		}
		if r, rebooked := w.RebookedResult(batch); rebooked && r.Outcome != writer.Saved {
			tell(api.ResultOf(r))
		} else {
			tell(w.settleUnlessLost(id, s, batch).Result)
		}
		w.repeats.searching.Add(-1)
		w.Post(nil)
	}()
}

// NotesOf returns the notes of a batch that is saved.
func (w *Writer) NotesOf(ctx context.Context, id string, saved api.Result) ([]format.NoteID, error) {
	s := w.withForgottenNotes(ctx, id, w.withNotes(id, saved))
	return s.NoteIDs, s.Err
}

// settleUnlessLost is unlessLost for what the writer knows of an id. The batch is nil unless the caller has named the payees again.
func (w *Writer) settleUnlessLost(id string, s Settlement, batch []api.Outgoing) Settlement {
	ctx := w.Client.Pool.Life() // a writer that has stopped answers repeats too
	if s.Outcome == api.Saved && s.Number > 0 {
		if err := w.ConfirmPaid(ctx, id, s, batch); err != nil {
			return Settlement{Result: tracing.Doubted(s.Result, err)}
		}
	}
	s.Result = w.withTrueRef(ctx, s.Result)
	return s
}

func (w *Writer) ConfirmPaid(ctx context.Context, id string, s Settlement, batch []api.Outgoing) error {
	c, account, asked := w.Client, w.Account(), time.Now()
	paid, err := w.paymentsOf(ctx, id, s, batch)
	if err != nil {
		return err
	}
	if head, _ := w.Book.Head(); account == nil && (head.Number == 0 || head.Account != format.Hash{}) { // it has not claimed the chain
		account, err = c.AccountIfAny(ctx, w.Key)
		if err != nil {
			return err
		}
	}
	var lost error
	for _, d := range tracing.DeliveriesOf(account, paid) {
		lost = w.repeats.searches.Confirm(ctx, c, api.SourceOf(&s.Result).Payer, d, asked)
		if lost != nil {
			break
		}
	}
	if errors.Is(lost, tracing.ErrLostNote) && w.ReadRecord(money.EndingKey(s.Ref)) != nil {
		return nil // its teller has accounted for the whole deal
	}
	if errors.Is(lost, tracing.ErrLostNote) && account == nil {
		// Under an earlier release a wallet paid through desks, and did not record which.
		if past, err := history.ChangeAt(ctx, c, w.Key, s.Number); err != nil || len(past.Movements) == 0 {
			return err
		}
	}
	return lost
}

// paymentsOf returns the notes and the payees of a saved id, from the cheapest source that has them.
func (w *Writer) paymentsOf(ctx context.Context, id string, s Settlement, batch []api.Outgoing) (paid []api.Outgoing, _ error) {
	// The repeat of a take, or of a bank's note, may name another mailbox.
	mayDiffer := len(batch) > 0 && (batch[0].Kind == api.KindTake || api.IsBanks(&batch[0]))
	if len(batch) == len(s.NoteIDs) && !mayDiffer {
		for i, note := range s.NoteIDs {
			paid = append(paid, api.Outgoing{NoteID: note, Payment: api.Payment{To: batch[i].To}})
		}
		return paid, nil
	}
	event := new(api.Event)
	if _, err := layout.Get(w.Book.Store, layout.Numbered(layout.EventPrefix, s.Number), func(c *codec.Coder) { api.CodeEvent(event, c) }); err != nil {
		return nil, err
	}
	paid = slices.DeleteFunc(event.Paid, func(p api.Outgoing) bool { return p.ID != id })
	if len(paid) > 0 {
		return paid, nil
	}
	return tracing.RecordedPayments(ctx, w.Client, w.Key, id, s.Number)
}

// withTrueRef takes the Ref out of a repeat's result, unless its payment is known to have carried that. Those from before tellers had none.
func (w *Writer) withTrueRef(ctx context.Context, r api.Result) api.Result {
	if r.Outcome == api.Saved && (r.Number == 0 || !w.Migrations.PaidWithRefs(ctx, r.Number)) { // only a first release's id has no number
		r.Ref = slip.Ref{}
	}
	return r
}
