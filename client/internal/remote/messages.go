package remote

import (
	"context"
	"errors"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/link"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/keyed"
	"noterelay.example/noterelay/internal/format/wire"
)

// A desk that has reserved all its idempotency keys reads no record of single ones, and would pay under a message's.
// So its first message under such a key ends that: the desk's writers then record each key, as a wallet's do.
// A writer learns of that when it starts. The keys that it paid before have no records, and are found in the chain.

var ErrDeskKeepsIDs = api.Invalid(errors.New("this key's desk is running, or was not stopped, and keeps all ids for its payments. " +
	"Pay an amount of 0 instead, or give no id. Or stop the desk for the first such message: each of its payments then takes one more write"))

// SharesIDs reports whether a desk's record for all its keys, which may be nil, leaves single ones to messages.
func SharesIDs(all *IDRecord) bool { return all != nil && all.Paid && all.Saved }

// KeepsAllIDs reports whether that record lets the desk pay under any key, with no record of its own.
func KeepsAllIDs(all *IDRecord) bool { return all != nil && all.Paid && !all.Saved }

// HeedsEarlier reports whether it has a replacement key's payments read the first key's records too.
func HeedsEarlier(key format.Key, all *IDRecord) bool {
	return WasRecovered(key) && SharesIDs(all) && all.To == key.Address()
}

// Fence stops each writer that has claimed key's chain. It only just outranks the last, so that none which is still starting gives way.
func (c *Conn) Fence(ctx context.Context, key format.Key) error {
	_, err := c.Outbid(ctx, key)
	return err
}

// Outbid is Fence, and returns the claim.
func (c *Conn) Outbid(ctx context.Context, key format.Key) (format.Claim, error) {
	custody := key.Custody()
	for claim := (format.Claim{Counter: custody.FirstCounter() + 1}); ; {
		_, _, err := link.Do[*wire.Claimed](ctx, c.Pool, link.Call{Body: &wire.Claim{Claim: claim}, Key: &key}, nil)
		rival, declined := errors.AsType[*wire.Problem](err)
		if !declined || rival.Reason != wire.Fenced || rival.Claim.Counter+1 <= claim.Counter {
			return claim, err
		}
		claim.Counter = rival.Claim.Counter + 1
	}
}

// ShareIDs has a desk's writers record each key from their next start on, and returns the record that says so.
func (c *Conn) ShareIDs(ctx context.Context, desk format.Key, earlier bool) (*IDRecord, error) {
	side, shared := keyed.AllIDsKey(c.Net, desk), &keyed.Record{Paid: true, Saved: true}
	if earlier {
		shared.To = desk.Address()
	}
	all, err := c.AppendRecord(ctx, c.AppendControl, side, &format.Header{}, &keyed.Binding{Record: *shared}) // a recovery waits for it
	if err == nil && KeepsAllIDs(all) {
		return c.Decide(ctx, side, all, shared)
	}
	return all, err
}

// InheritIDs has a new key heed the records of single ids, if the key that it replaces had to. A thief of
// the first key can go on writing those, so a desk that kept all its ids has nothing to do with them.
func (c *Conn) InheritIDs(ctx context.Context, replaced, key format.Key) error {
	all, err := c.ReadRecord(ctx, keyed.AllIDsKey(c.Net, replaced))
	if err == nil && all != nil && !KeepsAllIDs(all) {
		_, err = c.ShareIDs(ctx, key, true)
	}
	return err
}
