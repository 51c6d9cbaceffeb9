package client

import (
	"context"
	"time"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/folder"
	"noterelay.example/noterelay/client/internal/layout"
	"noterelay.example/noterelay/client/internal/sending"
)

// refuseAsBefore marks a stored note as refused, with no word to the operators, as an earlier release did.
func refuseAsBefore(o *sending.Outbox, id string) error {
	l, err := o.Load(id)
	if err != nil {
		return err
	}
	l.Outcome, l.Reason = Refused, "the mailbox is full"
	return o.Store(id, l)
}

// RefuseAsBefore marks a stored note as refused, with no word to the operators, as an earlier release did.
func (o *Outbox) RefuseAsBefore(id string) error {
	return refuseAsBefore(o.outbox, id)
}

// skipDeskCheck has the outbox send messages with no word to its key's desk, as an earlier release did.
func skipDeskCheck(o *sending.Outbox) error { return o.Apply(layout.PutNumber(layout.SenderKey, 1)) }

// SkipDeskCheck has the outbox send messages with no word to its key's desk, as an earlier release did.
func (o *Outbox) SkipDeskCheck() error {
	return skipDeskCheck(o.outbox)
}

// recordOnly records an id as a sender does just before its note leaves, and returns that note.
func recordOnly(ctx context.Context, o *sending.Outbox, id string, p Payment) (_ Note, err error) {
	l := folder.Letter{Fingerprint: api.Fingerprint(&p, o.Client.Net), Outcome: InDoubt}
	l.Note, err = o.Seal(o.Key, id, &p, time.Now())
	if err == nil {
		_, err = o.Client.PutRecord(ctx, o.RecordKey(id), sending.Record(&l))
	}
	return l.Note, err
}

// RecordOnly records an id as a sender does just before its note leaves, and returns that note.
func (o *Outbox) RecordOnly(ctx context.Context, id string, p Payment) (_ Note, err error) {
	return recordOnly(ctx, o.outbox, id, p)
}
