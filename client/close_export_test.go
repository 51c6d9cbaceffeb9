package client

import (
	"context"

	"noterelay.example/noterelay/client/internal/booking"
	"noterelay.example/noterelay/client/internal/partition"
	"noterelay.example/noterelay/internal/money"
)

// inflate raises a desk's balance as altered software would, with no trace among its flows.
func inflate(ctx context.Context, w *partition.Writer, dollars uint64) error {
	var number uint64
	_, err := w.CommitStep(ctx, func(d *booking.Draft) money.Verdict {
		number, d.Failure = d.Number, d.Balances.Credit("USD", dollars)
		return money.Verdict{}
	})
	if err != nil {
		return err
	}
	_, err = w.CommitStep(ctx, func(d *booking.Draft) money.Verdict {
		d.Set(money.PageKey(number), nil)
		return money.Verdict{}
	})
	return err
}

// Inflate raises a desk's balance as altered software would, with no trace among its flows.
func (w *Writer) Inflate(ctx context.Context, dollars uint64) error {
	return inflate(ctx, w.writer, dollars)
}

// flowRecords returns how many records an answer to a close must read.
func flowRecords(w *partition.Writer) (int, error) {
	keys, err := w.FirstKeys(-1, money.FlowTable)
	return len(keys), err
}

// FlowRecords returns how many records an answer to a close must read.
func (w *Writer) FlowRecords() (int, error) {
	return flowRecords(w.writer)
}
