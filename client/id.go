package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"noterelay.example/noterelay/internal/format/keyed"
)

// An idempotency key must mean one note on every machine that holds the sender's key.
//
// A direct note is sealed from its key, its terms and its time alone, so whoever knows those
// makes the same bytes, which the operators deliver as one note. A key from NewID carries the
// time. Any other is first recorded at the operators, with its terms and its note's id, on a
// side chain of its own where only the first record stands. reserve.go keeps payments apart from direct notes.

// NewID draws an idempotency key for Outbox.Send, which then needs one write and not two. Writer.Pay turns it down.
// Only the outbox's own state folder notices if one is used for two different notes.
func NewID() string { return keyed.DrawID(time.Now()) }

// NewPayID draws an idempotency key for Writer.Pay, which then needs one write and not two. Outbox.Send turns it down.
func NewPayID() string { return keyed.DrawPayID() }

func isSendID(id string) bool {
	_, drawn := keyed.TimeOf(id)
	return drawn
}

// readRecord returns the record on a side chain, or nil.
func (c *Client) readRecord(ctx context.Context, side Key) (*keyed.Record, error) {
	record := new(keyed.Record)
	last, err := c.readSide(ctx, side, record)
	if err != nil || last.Number == 0 {
		return nil, err
	}
	return record, nil
}

// putRecord puts a record on a side chain unless that has one, and returns the one that stands.
func (c *Client) putRecord(ctx context.Context, side Key, record *keyed.Record) (*keyed.Record, error) {
	won, err := c.appendSide(ctx, side, &Header{}, record)
	if err != nil || won != nil {
		return record, err
	}
	record, err = c.readRecord(ctx, side)
	if err == nil && record == nil {
		err = errors.New("the idempotency key has a record, which an operator did not show")
	}
	return record, err
}

// recordAndSend records a letter's key, and sends the note that the record names. Until the operators have
// answered, another folder may have sent that note, so a failure is in doubt. Again says that this folder has tried before.
func (o *Outbox) recordAndSend(ctx context.Context, id string, l *letter, again bool) Result {
	var first *keyed.Record
	err := o.checkNotDesk(ctx, l.unrecorded)
	if err == nil {
		first, err = o.client.putRecord(ctx, o.recordKey(id), l.record())
	}
	switch {
	case errors.Is(err, errDeskSends):
		return o.forget(id, err)
	case err != nil:
		return inDoubt(l.note.ID, idUnchecked(err))
	}
	return o.follow(ctx, id, l, first, again || first.Note != l.note.ID)
}

// idUnchecked explains why a write that did not leave is in doubt all the same.
func idUnchecked(cause error) error {
	return fmt.Errorf("%w; only the operators know whether the id was used before", cause)
}

func (o *Outbox) recordKey(id string) Key { return keyed.RecordKey(o.client.net, o.key, id) }

// usedOtherwise is the error for a key that went to a direct note and then to a payment, or the other way round.
func usedOtherwise(id string, paid bool) error {
	what := "a direct note"
	if paid {
		what = "a payment from the balance"
	}
	return fmt.Errorf("%w: %q belongs to %s", ErrKeyReused, id, what)
}
