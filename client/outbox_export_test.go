package client

import (
	"context"
	"time"

	"noterelay.example/noterelay/client/internal/layout"
)

// RefuseAsBefore marks a stored note as refused, with no word to the operators, as an earlier release did.
func (o *Outbox) RefuseAsBefore(id string) error {
	l, err := o.load(id)
	if err != nil {
		return err
	}
	l.outcome, l.reason = Refused, "the mailbox is full"
	return o.store(id, l)
}

// SkipDeskCheck has the outbox send messages with no word to its key's desk, as an earlier release did.
func (o *Outbox) SkipDeskCheck() error { return o.apply(layout.PutNumber(layout.SenderKey, 1)) }

// RecordOnly records an id as a sender does just before its note leaves, and returns that note.
func (o *Outbox) RecordOnly(ctx context.Context, id string, p Payment) (_ Note, err error) {
	l := letter{fingerprint: p.fingerprint(o.client.net), outcome: InDoubt}
	l.note, err = o.seal(o.key, id, &p, time.Now())
	if err == nil {
		_, err = o.client.putRecord(ctx, o.recordKey(id), l.record())
	}
	return l.note, err
}
