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
// side chain of its own where only the first record stands.

// NewID draws an idempotency key. An Outbox sends under such a key with one write, and under any
// other with two. In return, only its own state folder notices if one is used for two different payments.
func NewID() string { return keyed.DrawID(time.Now()) }

func isDrawn(id string) bool {
	_, drawn := keyed.TimeOf(id)
	return drawn
}

// readRecord returns what id was first used for, or nil.
func (c *Client) readRecord(ctx context.Context, key Key, id string) (*keyed.Record, error) {
	record := new(keyed.Record)
	last, err := c.readSide(ctx, keyed.RecordKey(c.net, key, id), record)
	if err != nil || last.Number == 0 {
		return nil, err
	}
	return record, nil
}

// putRecord records id unless it has a record, and returns the one that stands.
func (c *Client) putRecord(ctx context.Context, key Key, id string, record *keyed.Record) (*keyed.Record, error) {
	won, err := c.appendSide(ctx, keyed.RecordKey(c.net, key, id), &Header{}, record)
	if err != nil || won != nil {
		return record, err
	}
	record, err = c.readRecord(ctx, key, id)
	if err == nil && record == nil {
		err = errors.New("the idempotency key has a record, which an operator did not show")
	}
	return record, err
}

// recordFirstUse is putRecord for a key that this folder has sent nothing under. If it
// fails, the note has not left, and the result is Refused unless the operators fell silent.
func (c *Client) recordFirstUse(ctx context.Context, key Key, id string, record *keyed.Record) (*keyed.Record, Result) {
	if err := c.Connect(ctx); err != nil && ctx.Err() == nil {
		return nil, refused(record.Note, err)
	}
	first, err := c.putRecord(ctx, key, id, record)
	problem, declined := errors.AsType[*wire.Problem](err)
	switch {
	case err == nil:
		return first, Result{}
	case declined && problem.Reason != wire.InDoubt, errors.As(err, new(*net.OpError)):
		return nil, refused(record.Note, err)
	}
	return nil, inDoubt(record.Note, err)
}

// usedOtherwise is the result of a key that went to a direct note and then to a payment, or the other way round.
func usedOtherwise(id string, paid bool) Result {
	what := "sent as a direct note"
	if paid {
		what = "paid from the balance"
	}
	return refused(NoteID{}, fmt.Errorf("%w: %q was %s", ErrKeyReused, id, what))
}
