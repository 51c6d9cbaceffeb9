package client

import (
	"context"

	"noterelay.example/noterelay/client/internal/booking"
	"noterelay.example/noterelay/client/internal/history"
	"noterelay.example/noterelay/client/internal/link"
	"noterelay.example/noterelay/client/internal/partition"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/money"
)

// ownBalances is Balance without the key's accounts at tellers.
func ownBalances(ctx context.Context, c *remote.Conn, key Key) (Balances, error) {
	e, err := history.Rebuild(ctx, c, key, 0, nil)
	if err != nil {
		return nil, err
	}
	return e.Balances, nil
}

// OwnBalances is Balance without the key's accounts at tellers.
func (c *Client) OwnBalances(ctx context.Context, key Key) (Balances, error) {
	return ownBalances(ctx, c.conn, key)
}

// setRecord commits a record that no rule would write today.
func setRecord(ctx context.Context, w *partition.Writer, key string, record codec.Value) error {
	_, err := w.CommitStep(ctx, func(d *booking.Draft) money.Verdict {
		d.Set(key, codec.Encode(record))
		return money.Verdict{}
	})
	return err
}

// SetRecord commits a record that no rule would write today.
func (w *Writer) SetRecord(ctx context.Context, key string, record codec.Value) error {
	return setRecord(ctx, w.writer, key, record)
}

// sendSlip commits an output that no rule would make.
func sendSlip(ctx context.Context, w *partition.Writer, to Address, s slip.Slip) error {
	_, err := w.CommitStep(ctx, func(d *booking.Draft) money.Verdict {
		d.Outputs = append(d.Outputs, money.Output{To: to, Slip: s})
		return money.Verdict{}
	})
	return err
}

// SendSlip commits an output that no rule would make.
func (w *Writer) SendSlip(ctx context.Context, to Address, s slip.Slip) error {
	return sendSlip(ctx, w.writer, to, s)
}

// isSending reports whether an output of key's chain may still be on its way to a mailbox.
func isSending(ctx context.Context, c *remote.Conn, key Key, to Address) (bool, error) {
	standing, _, err := link.Do[*wire.Standing](ctx, c.Pool, link.Call{Body: &wire.AskStanding{Mailbox: key.Address(), Towards: &to}, Key: &key}, nil)
	return err == nil && standing.Sending, err
}

// IsSending reports whether an output of key's chain may still be on its way to a mailbox.
func (c *Client) IsSending(ctx context.Context, key Key, to Address) (bool, error) {
	return isSending(ctx, c.conn, key, to)
}
