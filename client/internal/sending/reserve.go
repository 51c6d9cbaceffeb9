package sending

import (
	"context"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/layout"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/keyed"
)

// checkNotDesk returns errDeskSends for an amount, unless this key's writers will always reserve their keys one by one.
// For a desk's message, it sees to that.
func (o *Outbox) checkNotDesk(ctx context.Context, id string, p *api.Payment) error {
	if known, err := o.State.Get(layout.SenderKey); err != nil || known != nil && !remote.WasRecovered(o.Key) { // it may be an earlier key's
		return err
	}
	head, err := o.Client.Head(ctx, o.Key, o.Key.Address())
	if err != nil {
		return err
	}
	var first *remote.IDRecord
	side := keyed.AllIDsKey(o.Client.Net, o.Key)
	if head.Account == (format.Hash{}) {
		first, err = o.Client.PutRecord(ctx, side, &keyed.Record{})
	} else { // the desk may not have asked yet, or may have paid before there were records
		first, err = o.Client.ReadRecord(ctx, side)
	}
	switch {
	case err != nil:
		return err
	case first != nil && !first.Paid:
		return o.Apply(layout.PutNumber(layout.SenderKey, 1))
	case p.Amount > 0:
		return remote.ErrDeskSends
	}
	return o.takeFromDesk(ctx, id, first)
}
