package remote

import (
	"context"
	"errors"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/keyed"
)

// A chain knows the idempotency keys of its payments, but not those of direct notes. So a writer
// reserves each key, with the record that an Outbox would write for it, and only the first of the two stands.
//
// That is a write for each payment, which a desk cannot afford. So a desk reserves all keys at once, with
// one record, and no Outbox of its key sends money under one after that. If an Outbox has sent money before,
// it has taken that record, and the desk reserves its keys one by one as a wallet does. messages.go has it do so for messages.

// MaxReserving is how many records a writer asks for at once.
const MaxReserving = 64

var ErrDeskSends = api.Invalid(errors.New("this is a desk's key, whose ids are kept for payments from its balance. " +
	"A direct note would not debit the desk: pay the amount instead"))

// A Reach is which keys a desk has reserved.
type Reach uint8

const (
	Unasked Reach = iota
	EveryKey
	OneByOne
	WithEarlier // one by one, and the first key's records count too
)

// Reserve records that an id is for a payment, and returns the record that stands. With earlier, that may be the first key's.
func (c *Conn) Reserve(ctx context.Context, key format.Key, id string, wanted *keyed.Record, earlier bool) (*IDRecord, error) {
	if earlier {
		// A thief can still write that record. So it counts only as a message's or a refusal, and never says that the id is paid.
		first, err := c.ReadRecord(ctx, keyed.RecordKey(c.Net, FirstKey(key), id))
		if err != nil || first != nil && (!first.Paid || first.Decided() && first.Terms != wanted.Terms) {
			return first, err
		}
	}
	return c.PutRecord(ctx, keyed.RecordKey(c.Net, key, id), wanted)
}

// ReserveID keeps a desk's messages off an idempotency key that it is about to pay p under, or returns ErrKeyReused if one has it.
// That takes a write, so a desk's Writer leaves it to its caller. A wallet's does it by itself.
func (c *Conn) ReserveID(ctx context.Context, desk format.Key, id string, p api.Payment) error {
	if err := api.CheckID(id); err != nil || keyed.IsForPayment(id) || IsSendID(id) {
		return err
	}
	if api.IsMisspelt(id) { // a record would make it pass for one that was used
		if record, err := c.FindRecord(ctx, desk, id); record == nil {
			return err
		}
	}
	if WasRecovered(desk) {
		if all, err := c.ReadRecord(ctx, keyed.AllIDsKey(c.Net, desk)); err != nil || HeedsEarlier(desk, all) {
			return err // that desk's Writer does it, once it has looked in the chain
		}
	}
	first, err := c.PutRecord(ctx, keyed.RecordKey(c.Net, desk, id), &keyed.Record{Paid: true, Terms: api.Fingerprint(&p, c.Net), To: p.To})
	if err == nil && !first.Paid {
		return UsedOtherwise(id, false)
	}
	return err
}
