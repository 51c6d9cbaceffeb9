package client

import (
	"context"

	"noterelay.example/noterelay/client/internal/earlier"
	"noterelay.example/noterelay/client/internal/sending"
)

// Fate asks what became of the note sent under id, from this folder or another.
// It may read the key's whole chain.
func (o *Outbox) Fate(ctx context.Context, id string) (Fate, error) {
	return o.outbox.Fate(ctx, id)
}

// Find is Get that asks the operators too. A note that they have lost is in doubt.
func (o *Outbox) Find(ctx context.Context, id string) (Sent, error) {
	return o.outbox.Find(ctx, id)
}

// NewID draws an idempotency key under which this outbox's key can send p, and nothing else. Send then needs one write and not two.
func (o *Outbox) NewID(p Payment) string {
	return o.outbox.NewID(p)
}

// An Outbox sends one key's direct notes, and stores each before its first try.
// It is safe for concurrent use.
type Outbox struct{ outbox *sending.Outbox }

func outboxOf(outbox *sending.Outbox, err error) (*Outbox, error) {
	if err != nil {
		return nil, err
	}
	return &Outbox{outbox}, nil
}

// OpenOutbox opens key's outbox under the folder state, which keys, networks
// and writers may share. With "" it is in memory. While another process has
// it open, OpenOutbox waits up to the timeout, and then returns ErrLocked.
func (c *Client) OpenOutbox(ctx context.Context, key Key, state string) (*Outbox, error) {
	return outboxOf(sending.OpenOutbox(ctx, c.opener(), key, state))
}

// Send sends a direct note. The same id, the idempotency key, means the same note in any state folder.
// A note is Refused only if no folder can ever send it: the operators hold the refusal of its id, or id is "".
// Otherwise a failure is InDoubt. The error is the Result's. Bad input is ErrInvalid or ErrKeyReused, as for an id that Writer.Pay has used.
// A desk's key sends an amount only under an id from NewID, since all others are kept for its payments.
func (o *Outbox) Send(ctx context.Context, id string, p Payment) (Result, error) {
	return o.outbox.Send(ctx, id, p)
}

// SendNew is Send under an id that it draws. Nobody else has that yet, so the note can be Refused in an outage.
// It then returns another id, which every state folder refuses.
func (o *Outbox) SendNew(ctx context.Context, p Payment) (sent Sent, err error) {
	return o.outbox.SendNew(ctx, p)
}

// Retry repeats Send for a stored note.
func (o *Outbox) Retry(ctx context.Context, id string) (Result, error) {
	return o.outbox.Retry(ctx, id)
}

// Get returns what this folder last heard of the note sent under id, or ErrUnknownKey. Find asks the operators.
func (o *Outbox) Get(id string) (Sent, error) {
	return o.outbox.Get(id)
}

// InDoubt lists the notes that are in doubt.
func (o *Outbox) InDoubt() (list []Sent, err error) {
	return o.outbox.InDoubt()
}

// InDoubtAs returns the key from NewID under which p is in doubt, or "".
func (o *Outbox) InDoubtAs(p Payment) (string, error) {
	return o.outbox.InDoubtAs(p)
}

// Close releases the outbox. Its calls must have returned.
func (o *Outbox) Close() error {
	return o.outbox.Close()
}

// Find is Outbox.Find, for an outbox of the same key.
func (r *Records) Find(ctx context.Context, outbox *Outbox, id string) (Sent, error) {
	return sending.Find(ctx, r.records, outbox.outbox, id)
}

// RecordEarlierIDs records at the operators the idempotency keys that only this folder knows,
// since an earlier release used them: those of this outbox, and of a lone chain's payments.
// After that they outlive the folder. It goes on where it was stopped, and once done costs nothing.
func (o *Outbox) RecordEarlierIDs(ctx context.Context) error {
	return earlier.RecordIDs(ctx, o.outbox)
}
