package client

import (
	"context"
	"errors"

	"noterelay.example/noterelay/client/internal/layout"
	"noterelay.example/noterelay/client/internal/link"
	"noterelay.example/noterelay/client/internal/statestore"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/keyed"
	"noterelay.example/noterelay/internal/format/wire"
)

// A desk that has reserved all its idempotency keys reads no record of single ones, and would pay under a message's.
// So its first message under such a key ends that: the desk's writers then record each key, as a wallet's do.
// A writer learns of that when it starts. The keys that it paid before have no records, and are found in the chain.

var errDeskKeepsIDs = invalid(errors.New("this key's desk is running, or was not stopped, and keeps all ids for its payments. " +
	"Pay an amount of 0 instead, or give no id. Or stop the desk for the first such message: each of its payments then takes one more write"))

// sharesIDs reports whether a desk's record for all its keys, which may be nil, leaves single ones to messages.
func sharesIDs(all *idRecord) bool { return all != nil && all.Paid && all.Saved }

// keepsAllIDs reports whether that record lets the desk pay under any key, with no record of its own.
func keepsAllIDs(all *idRecord) bool { return all != nil && all.Paid && !all.Saved }

// heedsEarlier reports whether it has a replacement key's payments read the first key's records too.
func heedsEarlier(key Key, all *idRecord) bool {
	return wasRecovered(key) && sharesIDs(all) && all.To == key.Address()
}

// takeFromDesk returns nil once nothing but the id's own record can give it to a payment of the desk.
func (o *Outbox) takeFromDesk(ctx context.Context, id string, all *idRecord) error {
	// An id with a record may have a note that has left, so the record alone decides.
	if record, err := o.client.findRecord(ctx, o.key, id); err != nil || record != nil {
		return err
	}
	if err := o.shareIDs(ctx, all); err != nil {
		return err
	}
	used, err := o.client.chainHasID(ctx, o.key, id)
	if used {
		return usedOtherwise(id, true)
	}
	return err
}

// shareIDs returns nil once no writer can pay by the record that kept all ids. One may start, and read that, just before it
// changes. So the change ends by fencing the chain, and a record of its own has every sender finish it until then.
func (o *Outbox) shareIDs(ctx context.Context, all *idRecord) error {
	c, side := o.client, keyed.SideKey(o.client.net, o.key, "sharing ids")
	change, err := c.readRecord(ctx, side)
	if err != nil || sharesIDs(all) && (change == nil || change.Saved) {
		return err
	}
	if err := o.checkDeskStopped(ctx); err != nil {
		return err
	}
	change, err = c.putRecord(ctx, side, &keyed.Record{})
	if err != nil {
		return err
	}
	if _, err := c.shareIDs(ctx, o.key, false); err != nil {
		return err
	}
	if err := o.checkDeskStopped(ctx); err != nil { // again, to spare one that has just started
		return err
	}
	if err := c.fence(ctx, o.key); err != nil {
		return err
	}
	_, err = c.decide(ctx, side, change, &keyed.Record{Saved: true})
	return err
}

func (o *Outbox) checkDeskStopped(ctx context.Context) error {
	desk, err := o.client.Presence(ctx, o.key)
	if desk.Host != "" {
		return errDeskKeepsIDs
	}
	return err
}

// fence stops each writer that has claimed key's chain. It only just outranks the last, so that none which is still starting gives way.
func (c *Client) fence(ctx context.Context, key Key) error {
	custody := key.Custody()
	for claim := (format.Claim{Counter: custody.FirstCounter() + 1}); ; {
		_, _, err := link.Do[*wire.Claimed](ctx, c.pool, link.Call{Body: &wire.Claim{Claim: claim}, Key: &key}, nil)
		rival, declined := errors.AsType[*wire.Problem](err)
		if !declined || rival.Reason != wire.Fenced || rival.Claim.Counter+1 <= claim.Counter {
			return err
		}
		claim.Counter = rival.Claim.Counter + 1
	}
}

// shareIDs has a desk's writers record each key from their next start on, and returns the record that says so.
func (c *Client) shareIDs(ctx context.Context, desk Key, earlier bool) (*idRecord, error) {
	side, shared := keyed.AllIDsKey(c.net, desk), &keyed.Record{Paid: true, Saved: true}
	if earlier {
		shared.To = desk.Address()
	}
	all, err := c.appendRecord(ctx, c.appendControl, side, &Header{}, &keyed.Binding{Record: *shared}) // a recovery waits for it
	if err == nil && keepsAllIDs(all) {
		return c.decide(ctx, side, all, shared)
	}
	return all, err
}

// inheritIDs has a new key heed the records of single ids, if the key that it replaces had to. A thief of
// the first key can go on writing those, so a desk that kept all its ids has nothing to do with them.
func (c *Client) inheritIDs(ctx context.Context, replaced, key Key) error {
	all, err := c.readRecord(ctx, keyed.AllIDsKey(c.net, replaced))
	if err == nil && all != nil && !keepsAllIDs(all) {
		_, err = c.shareIDs(ctx, key, true)
	}
	return err
}

// folderHasMessages reports whether the outbox beside this writer has sent a note under an id of the user's.
// An earlier release did that with no word to the desk. An outbox that cannot be read must not stop payments, and shows none.
func (w *Writer) folderHasMessages() bool {
	if w.options.State == "" {
		return false
	}
	store, err := statestore.OpenSnapshot(w.life, w.client.storePath(w.options.State, w.key, "outbox"))
	if err != nil {
		return false
	}
	defer func() { _ = store.Close() }() // it only reads
	for from := layout.LetterPrefix; ; {
		key, value, err := store.Next(from, layout.LetterEnd)
		if err != nil || value == nil {
			return false
		}
		if id := key[len(layout.LetterPrefix):]; !isSendID(id) {
			if unsent, err := store.Get(layout.UnrecordedPrefix + id); err == nil && unsent == nil {
				return true
			}
		}
		from = key + "\x00"
	}
}
