package client

import (
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"noterelay.example/noterelay/internal/format/keyed"
	"noterelay.example/noterelay/internal/format/wire"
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

// recordFirstUse records a key that this folder has sent nothing under, and sends its note. If that
// fails, the note has not left, and the result is Refused unless the operators fell silent about the record.
func (o *Outbox) recordFirstUse(ctx context.Context, id string, l *letter) Result {
	err := o.client.Connect(ctx)
	if err == nil {
		err = o.checkNotDesk(ctx, l.unrecorded)
	}
	switch {
	case errors.Is(err, errDeskSends):
		return o.forget(id, err)
	case err != nil && ctx.Err() == nil:
		return o.conclude(id, l, refused(l.note.ID, err))
	case err != nil:
		return inDoubt(l.note.ID, err)
	}
	first, err := o.client.putRecord(ctx, o.recordKey(id), l.record())
	problem, declined := errors.AsType[*wire.Problem](err)
	switch {
	case err == nil:
		return o.follow(ctx, id, l, first, first.Note != l.note.ID)
	case declined && problem.Reason != wire.InDoubt, errors.As(err, new(*net.OpError)):
		return o.conclude(id, l, refused(l.note.ID, err))
	}
	return o.conclude(id, l, inDoubt(l.note.ID, err))
}

// recordAgain is recordFirstUse after a try that was left in doubt.
func (o *Outbox) recordAgain(ctx context.Context, id string, l *letter) Result {
	switch err := o.checkNotDesk(ctx, l.unrecorded); {
	case errors.Is(err, errDeskSends):
		return o.forget(id, err)
	case err != nil:
		return inDoubt(l.note.ID, err)
	}
	first, err := o.client.putRecord(ctx, o.recordKey(id), l.record())
	if err != nil {
		return inDoubt(l.note.ID, err)
	}
	return o.follow(ctx, id, l, first, true)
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
