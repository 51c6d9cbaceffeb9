package remote

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/internal/clientcore/writer"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/keyed"
	"noterelay.example/noterelay/internal/format/wire"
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

// NewPayID draws an idempotency key for Writer.Pay. Outbox.Send turns it down. For a wallet, Writer.NewID saves a read and a write.
func NewPayID() string { return keyed.DrawPayID() }

func RefusedVoid() api.Result {
	return api.RefusedBefore(format.NoteID{}, "the write that drew this id was refused")
}

func IsSendID(id string) bool {
	_, drawn := keyed.TimeOf(id)
	return drawn
}

// An IDRecord is the last record on an idempotency key's side chain.
type IDRecord struct {
	keyed.Binding
	Header *format.Header
	Ours   bool // the call that returned it put it there
}

// Decided reports whether the key's second record stands.
func (r *IDRecord) Decided() bool { return r.Header.Number > 1 }

var ErrRecordHidden = errors.New("the idempotency key has a record, which an operator did not show")

// ReadRecord returns the last record on a side chain, or nil.
func (c *Conn) ReadRecord(ctx context.Context, side format.Key) (record *IDRecord, err error) {
	record = new(IDRecord)
	record.Header, err = c.ReadSide(ctx, side, &record.Binding)
	if err != nil || record.Header.Number == 0 {
		return nil, err
	}
	return record, nil
}

// FindRecord returns the last record of an id, or nil. A replacement key that has none may have the first key's.
func (c *Conn) FindRecord(ctx context.Context, key format.Key, id string) (*IDRecord, error) {
	if key.IsRecoveredWallet() {
		return c.BindingOf(ctx, key, id, nil)
	}
	record, err := c.ReadRecord(ctx, keyed.RecordKey(c.Net, key, id))
	if err == nil && record == nil && WasRecovered(key) {
		return c.ReadRecord(ctx, keyed.RecordKey(c.Net, FirstKey(key), id))
	}
	return record, err
}

// BindingOf returns the record that binds a recovered wallet's id, or nil. A thief can still write those of earlier
// keys. So there only the first record counts, which stands.
//
// Given the use that is wanted, a record of that payment outranks any other, which would hide that it was made.
// Another use is passed over only if it is for the same teller and Ref, since that teller knows whether it happened.
func (c *Conn) BindingOf(ctx context.Context, key format.Key, id string, wanted *keyed.Binding) (*IDRecord, error) {
	other, err := c.ReadRecord(ctx, keyed.RecordKey(c.Net, key, id))
	if err != nil || other != nil && (wanted == nil || other.Terms == wanted.Terms) {
		return other, err
	}
	for generation, earlier := range key.Earlier() {
		side := keyed.RecordKey(c.Net, earlier, id)
		page, err := c.ReadChain(ctx, side, wire.ReadChain{Partition: side.Address(), From: 1, Changes: true}, 0)
		if err != nil {
			return nil, err
		} else if len(page.Changes) == 0 {
			continue
		}
		record := &IDRecord{Header: &page.Stretch.Headers[0]}
		switch err = keyed.Open(c.Net, side, record.Header, page.Changes[0], &record.Binding); {
		case err != nil:
		case wanted == nil, record.Paid && record.Terms == wanted.Terms:
			return record, nil
		case record.Treasury == format.Hash{}:
			if generation == 0 { // only the first key has an own balance, and messages
				other = record
			}
		case record.Treasury != wanted.Treasury, record.Note != wanted.Note:
			other = cmp.Or(other, record)
		}
	}
	return other, nil
}

// PutRecord puts a record on a side chain unless that has one, and returns the last that stands.
func (c *Conn) PutRecord(ctx context.Context, side format.Key, record *keyed.Record) (*IDRecord, error) {
	return c.AppendRecord(ctx, c.AppendSide, side, &format.Header{}, &keyed.Binding{Record: *record})
}

// Decide puts a second record after the first unless there is one, and returns the one that stands.
func (c *Conn) Decide(ctx context.Context, side format.Key, last *IDRecord, second *keyed.Record) (*IDRecord, error) {
	if last.Decided() {
		return last, nil
	}
	return c.AppendRecord(ctx, c.AppendSide, side, last.Header, &keyed.Binding{Record: *second})
}

func (c *Conn) AppendRecord(ctx context.Context, write appender, side format.Key, after *format.Header, record *keyed.Binding) (*IDRecord, error) {
	won, err := write(ctx, side, after, record)
	if err != nil {
		return nil, err
	} else if won != nil {
		return &IDRecord{*record, won, true}, nil
	}
	last, err := c.ReadRecord(ctx, side)
	if err == nil && (last == nil || last.Header.Number <= after.Number) {
		return nil, ErrRecordHidden
	}
	return last, err
}

// IDUnchecked explains why a write that did not leave is in doubt all the same.
func IDUnchecked(cause error) error {
	return fmt.Errorf("%w; only the operators know whether the id was used before", cause)
}

func FirstKey(key format.Key) format.Key { return api.KeyFromSeed(key.Seed()) }

// UsedOtherwise is the error for a key that went to a direct note and then to a payment, or the other way round.
func UsedOtherwise(id string, paid bool) error {
	what := "a direct note"
	if paid {
		what = "a payment from the balance"
	}
	return fmt.Errorf("%w: %q belongs to %s", writer.ErrKeyReused, id, what)
}
