package partition

import (
	"context"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/internal/clientcore/writer"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/keyed"
)

// CloseID has the chain refuse an id for a cause, unless that has an outcome, and returns the one that stands.
// It waits behind whatever the writer has open under the id. With keyed.AnyTerms the refusal answers every later use.
func (w *Writer) CloseID(ctx context.Context, id string, terms format.Hash, cause error) api.Result {
	p := DeclinedPayment(id, terms, cause)
	if p.Fixed {
		return api.KeyReused(id)
	}
	p.Derived = true // so that only a transition refuses it
	p.Reserved = terms == keyed.AnyTerms || keyed.IsForPayment(id)
	results := make(chan api.Result, 1)
	err := w.Await(ctx, func() bool {
		if w.Core.IsOpen(id) {
			return false
		}
		w.queue(p, func(r writer.Result) { results <- w.ResultOf(r) })
		w.Post(nil) // the state machine has had its step
		return true
	})
	if err != nil {
		return api.DoubtError(format.NoteID{}, err)
	}
	select {
	case result := <-results:
		return result
	case <-ctx.Done():
		return api.DoubtError(format.NoteID{}, context.Cause(ctx))
	}
}
