package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"noterelay.example/noterelay/internal/format/keyed"
)

// An idempotency key must mean one note, and have one outcome, on every machine that holds the sender's key.
//
// A direct note is sealed from its key, its terms and its time alone, so whoever knows those makes the same bytes,
// which the operators deliver as one note. A key that Send draws carries the time and a tag of the terms. Any other is first
// recorded at the operators, with its terms and its note's id, on a side chain of its own where only the first record stands.
//
// A second record decides whether the key is refused. The first sender may put a refusal there, if no operator took its note.
// Every later sender first puts a copy of the record there, or finds the refusal. A third refuses a note that missed a desk which has left.
// reserve.go keeps payments apart from direct notes.

// NewID draws an idempotency key for Outbox.Send. Writer.Pay turns it down. Outbox.NewID saves a write.
func NewID() string { return keyed.DrawID(time.Now()) }

// NewID draws an idempotency key under which this outbox's key can send p, and nothing else. Send then needs one write and not two.
func (o *Outbox) NewID(p Payment) string {
	return keyed.DrawBoundID(o.client.net, o.key.Signer(), time.Now(), p.fingerprint(o.client.net))
}

// NewPayID draws an idempotency key for Writer.Pay. Outbox.Send turns it down. For a wallet, Writer.NewID saves a read and a write.
func NewPayID() string { return keyed.DrawPayID() }

func refusedVoid() Result { return refusedBefore(NoteID{}, "the write that drew this id was refused") }

func isSendID(id string) bool {
	_, drawn := keyed.TimeOf(id)
	return drawn
}

// An idRecord is the last record on an idempotency key's side chain.
type idRecord struct {
	keyed.Binding
	header *Header
	ours   bool // the call that returned it put it there
}

// decided reports whether the key's second record stands.
func (r *idRecord) decided() bool { return r.header.Number > 1 }

var errRecordHidden = errors.New("the idempotency key has a record, which an operator did not show")

// readRecord returns the last record on a side chain, or nil.
func (c *Client) readRecord(ctx context.Context, side Key) (record *idRecord, err error) {
	record = new(idRecord)
	record.header, err = c.readSide(ctx, side, &record.Binding)
	if err != nil || record.header.Number == 0 {
		return nil, err
	}
	return record, nil
}

// findRecord returns the last record of an id, or nil. A replacement key that has none may have the first key's.
func (c *Client) findRecord(ctx context.Context, key Key, id string) (*idRecord, error) {
	record, err := c.readRecord(ctx, keyed.RecordKey(c.net, key, id))
	if err == nil && record == nil && wasRecovered(key) {
		return c.readRecord(ctx, keyed.RecordKey(c.net, firstKey(key), id))
	}
	return record, err
}

// putRecord puts a record on a side chain unless that has one, and returns the last that stands.
func (c *Client) putRecord(ctx context.Context, side Key, record *keyed.Record) (*idRecord, error) {
	return c.appendRecord(ctx, c.appendSide, side, &Header{}, &keyed.Binding{Record: *record})
}

// decide puts a second record after the first unless there is one, and returns the one that stands.
func (c *Client) decide(ctx context.Context, side Key, last *idRecord, second *keyed.Record) (*idRecord, error) {
	if last.decided() {
		return last, nil
	}
	return c.appendRecord(ctx, c.appendSide, side, last.header, &keyed.Binding{Record: *second})
}

func (c *Client) appendRecord(ctx context.Context, write appender, side Key, after *Header, record *keyed.Binding) (*idRecord, error) {
	won, err := write(ctx, side, after, record)
	if err != nil {
		return nil, err
	} else if won != nil {
		return &idRecord{*record, won, true}, nil
	}
	last, err := c.readRecord(ctx, side)
	if err == nil && (last == nil || last.header.Number <= after.Number) {
		return nil, errRecordHidden
	}
	return last, err
}

// idUnchecked explains why a write that did not leave is in doubt all the same.
func idUnchecked(cause error) error {
	return fmt.Errorf("%w; only the operators know whether the id was used before", cause)
}

// recordKey returns the side chain of a direct note's id. It is the first key's, so that it outlasts a key's replacement.
func (o *Outbox) recordKey(id string) Key { return keyed.RecordKey(o.client.net, firstKey(o.key), id) }

func firstKey(key Key) Key { return KeyFromSeed(key.Seed()) }

// usedOtherwise is the error for a key that went to a direct note and then to a payment, or the other way round.
func usedOtherwise(id string, paid bool) error {
	what := "a direct note"
	if paid {
		what = "a payment from the balance"
	}
	return fmt.Errorf("%w: %q belongs to %s", ErrKeyReused, id, what)
}
