package client

import "noterelay.example/noterelay/client/internal/layout"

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
