package client

import (
	"context"

	"noterelay.example/noterelay/internal/money"
)

// Inflate raises a desk's balance as altered software would, with no trace among its flows.
func (w *Writer) Inflate(ctx context.Context, dollars uint64) error {
	var number uint64
	_, err := w.commitStep(ctx, func(d *draft) money.Verdict {
		number, d.err = d.number, d.Balances.Credit("USD", dollars)
		return money.Verdict{}
	})
	if err != nil {
		return err
	}
	_, err = w.commitStep(ctx, func(d *draft) money.Verdict {
		d.Set(money.PageKey(number), nil)
		return money.Verdict{}
	})
	return err
}

// FlowRecords returns how many records an answer to a close must read.
func (w *Writer) FlowRecords() (int, error) {
	keys, err := w.firstKeys(-1, money.FlowTable)
	return len(keys), err
}
