package client

import (
	"context"
	"errors"
	"strings"

	"noterelay.example/noterelay/client/internal/layout"
	"noterelay.example/noterelay/internal/clientcore/writer"
	"noterelay.example/noterelay/internal/format"
)

// PublishRefusals puts the refusals that only this state folder knows into the chain, so that no other folder pays those ids.
// After an error, call it again. Once it is done it costs nothing.
func (w *Writer) PublishRefusals(ctx context.Context) error {
	if done, err := w.book.number(layout.PublishedKey); err != nil || done > 0 {
		return err
	}
	var batch []*writer.Payment
	err := layout.Scan(w.book.store, layout.IDPrefix, func(id string, value []byte) error {
		var e entry
		if err := errors.Join(layout.Decode(value, e.code), ctx.Err()); err != nil || e.number > 0 || strings.HasPrefix(id, carryIDPrefix) {
			return err
		}
		batch = append(batch, declinedPayment(id, e.fingerprint, e.reason))
		if len(batch) < format.MaxOutputs {
			return nil
		}
		full := batch
		batch = nil
		return w.refuseAll(full)
	})
	if err == nil {
		err = w.refuseAll(batch)
	}
	if err != nil {
		return err
	}
	return w.book.write(layout.PutNumber(layout.PublishedKey, 1))
}

// refuseAll waits until the chain has an outcome for each of these declined payments.
func (w *Writer) refuseAll(payments []*writer.Payment) (err error) {
	results := make(chan writer.Result, len(payments))
	posted := w.post(func() {
		for _, p := range payments {
			w.core.Pay(p, func(r writer.Result) { results <- r })
		}
	})
	if !posted {
		return ErrClosed
	}
	for range payments {
		if r := <-results; r.Outcome == writer.InDoubt {
			err = r.Cause
		}
	}
	return err
}
