package sending

import (
	"context"

	"noterelay.example/noterelay/client/internal/partition"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/internal/format/keyed"
)

// takeFromDesk returns nil once nothing but the id's own record can give it to a payment of the desk.
func (o *Outbox) takeFromDesk(ctx context.Context, id string, all *remote.IDRecord) error {
	// An id with a record may have a note that has left, so the record alone decides.
	if record, err := o.Client.FindRecord(ctx, o.Key, id); err != nil || record != nil {
		return err
	}
	if err := o.shareIDs(ctx, all); err != nil {
		return err
	}
	used, err := partition.ChainHasID(ctx, o.opener, o.Key, id)
	if used {
		return remote.UsedOtherwise(id, true)
	}
	return err
}

// shareIDs returns nil once no writer can pay by the record that kept all ids. One may start, and read that, just before it
// changes. So the change ends by fencing the chain, and a record of its own has every sender finish it until then.
func (o *Outbox) shareIDs(ctx context.Context, all *remote.IDRecord) error {
	c, side := o.Client, keyed.SideKey(o.Client.Net, o.Key, "sharing ids")
	change, err := c.ReadRecord(ctx, side)
	if err != nil || remote.SharesIDs(all) && (change == nil || change.Saved) {
		return err
	}
	if err := o.checkDeskStopped(ctx); err != nil {
		return err
	}
	change, err = c.PutRecord(ctx, side, &keyed.Record{})
	if err != nil {
		return err
	}
	if _, err := c.ShareIDs(ctx, o.Key, false); err != nil {
		return err
	}
	if err := o.checkDeskStopped(ctx); err != nil { // again, to spare one that has just started
		return err
	}
	if err := c.Fence(ctx, o.Key); err != nil {
		return err
	}
	_, err = c.Decide(ctx, side, change, &keyed.Record{Saved: true})
	return err
}

func (o *Outbox) checkDeskStopped(ctx context.Context) error {
	desk, err := o.Client.Presence(ctx, o.Key)
	if desk.Host != "" {
		return remote.ErrDeskKeepsIDs
	}
	return err
}
