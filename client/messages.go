package client

import (
	"context"
	"errors"

	"noterelay.example/noterelay/internal/format/keyed"
)

// A desk that has reserved all its idempotency keys reads no record of single ones, and would pay under a message's.
// So its first message under such a key ends that: the desk's writers then record each key, as a wallet's do.
// A writer learns of that when it starts. The keys that it paid before have no records, and are found in the chain.

var errDeskKeepsIDs = invalid(errors.New("this key's desk is running, or was not stopped, and keeps all ids for its payments. " +
	"Pay an amount of 0 instead, or give no id. Or stop the desk for the first such message: each of its payments then takes one more write"))

// sharesIDs reports whether a desk's record for all its keys, which may be nil, leaves single ones to messages.
func sharesIDs(all *idRecord) bool { return all != nil && all.Paid && all.Saved }

// takeFromDesk returns nil once nothing but the id's own record can give it to a payment of the desk.
func (o *Outbox) takeFromDesk(ctx context.Context, id string, all *idRecord) error {
	// An id with a record may have a note that has left, so the record alone decides.
	if record, err := o.client.findRecord(ctx, o.key, id); err != nil || record != nil {
		return err
	}
	if !sharesIDs(all) {
		if err := o.shareIDs(ctx); err != nil {
			return err
		}
	}
	reader, err := o.client.OpenWriter(ctx, o.key, WriterOptions{})
	if err != nil {
		return err
	}
	defer func() { _ = reader.Close() }() // it only reads, into memory
	if _, err := reader.readRegister(ctx); err != nil {
		return err
	}
	if err := reader.lookUp(ctx, payoutStoreKey(o.client.net, id)); err != nil {
		return err
	}
	if _, used := reader.inheritedResult(id, nil); used {
		return usedOtherwise(id, true)
	}
	return nil
}

func (o *Outbox) shareIDs(ctx context.Context) error {
	switch desk, err := o.client.Presence(ctx, o.key); {
	case err != nil:
		return err
	case desk.Host != "":
		return errDeskKeepsIDs
	}
	side, shared := keyed.AllIDsKey(o.client.net, o.key), &keyed.Record{Paid: true, Saved: true}
	all, err := o.client.putRecord(ctx, side, shared)
	if err == nil && all.Paid && !sharesIDs(all) {
		_, err = o.client.decide(ctx, side, all, shared)
	}
	return err
}
