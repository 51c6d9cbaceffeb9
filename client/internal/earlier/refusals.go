package earlier

import (
	"context"
	"errors"
	"strings"

	"noterelay.example/noterelay/client/internal/folder"
	"noterelay.example/noterelay/client/internal/layout"
	"noterelay.example/noterelay/client/internal/link"
	"noterelay.example/noterelay/client/internal/partition"
	"noterelay.example/noterelay/internal/clientcore/writer"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/money"
)

// PublishRefusals puts the refusals that only this state folder knows into the chain, so that no other folder pays those ids.
// After an error, call it again. Once it is done it costs nothing.
func PublishRefusals(ctx context.Context, w *partition.Writer) error {
	if done, err := w.Book.Number(layout.PublishedKey); err != nil || done > 0 {
		return err
	}
	var batch []*writer.Payment
	err := layout.Scan(w.Book.Store, layout.IDPrefix, func(id string, value []byte) error {
		var e folder.Entry
		if err := errors.Join(layout.Decode(value, e.Code), ctx.Err()); err != nil || e.Number > 0 || strings.HasPrefix(id, money.CarryIDPrefix) {
			return err
		}
		batch = append(batch, partition.DeclinedPayment(id, e.Fingerprint, e.Refusal))
		if len(batch) < format.MaxOutputs {
			return nil
		}
		full := batch
		batch = nil
		return refuseAll(w, full)
	})
	if err == nil {
		err = refuseAll(w, batch)
	}
	if err != nil {
		return err
	}
	return w.Book.Write(layout.PutNumber(layout.PublishedKey, 1))
}

// refuseAll waits until the chain has an outcome for each of these declined payments.
func refuseAll(w *partition.Writer, payments []*writer.Payment) (err error) {
	results := make(chan writer.Result, len(payments))
	posted := w.Post(func() {
		for _, p := range payments {
			w.Core.Pay(p, func(r writer.Result) { results <- r })
		}
	})
	if !posted {
		return link.ErrClosed
	}
	for range payments {
		if r := <-results; r.Outcome == writer.InDoubt {
			err = r.Cause
		}
	}
	return err
}

// RefusedAlone implements partition.FolderMigrations. Releases up to 0.7 refused an order that had not left by a record
// in the folder. Its caller may have paid under a new id since, so a repeat must close the id at its source.
func (w *migrator) RefusedAlone(id string) (bool, error) {
	var (
		terms   format.Hash
		tries   uint64
		refusal string
	)
	_, err := layout.Get(w.Book.Store, layout.PrivatePrefix+id, func(c *codec.Coder) {
		terms.Code(c)
		codec.Uint(c, &tries)
		c.Text(&refusal, layout.AnyLength)
	})
	return refusal != "", err
}
