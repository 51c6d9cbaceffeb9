package client

import (
	"context"

	"noterelay.example/noterelay/client/internal/link"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/money"
)

// OwnBalances is Balance without the key's accounts at tellers.
func (c *Client) OwnBalances(ctx context.Context, key Key) (Balances, error) {
	e, err := c.rebuild(ctx, key, 0, nil)
	if err != nil {
		return nil, err
	}
	return e.Balances, nil
}

// SetRecord commits a record that no rule would write today.
func (w *Writer) SetRecord(ctx context.Context, key string, record codec.Value) error {
	_, err := w.commitStep(ctx, func(d *draft) money.Verdict {
		d.Set(key, codec.Encode(record))
		return money.Verdict{}
	})
	return err
}

// SendSlip commits an output that no rule would make.
func (w *Writer) SendSlip(ctx context.Context, to Address, s slip.Slip) error {
	_, err := w.commitStep(ctx, func(d *draft) money.Verdict {
		d.Outputs = append(d.Outputs, money.Output{To: to, Slip: s})
		return money.Verdict{}
	})
	return err
}

// IsSending reports whether an output of key's chain may still be on its way to a mailbox.
func (c *Client) IsSending(ctx context.Context, key Key, to Address) (bool, error) {
	standing, _, err := link.Do[*wire.Standing](ctx, c.pool, link.Call{Body: &wire.AskStanding{Mailbox: key.Address(), Towards: &to}, Key: &key}, nil)
	return err == nil && standing.Sending, err
}
