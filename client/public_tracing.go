package client

import (
	"context"

	"noterelay.example/noterelay/client/internal/reconciling"
	"noterelay.example/noterelay/client/internal/tracing"
)

// LeftWithoutPaying reports whether the operators show that a desk's chain has closed with no transition for an id.
func (c *Client) LeftWithoutPaying(ctx context.Context, key Key, id string) bool {
	return tracing.LeftWithoutPaying(ctx, c.conn, key, id)
}

// Fate asks the operators whether a note waits for sent.To or is consumed, whether it was sent or paid. Trace also finds returns.
// The Outcome counts for nothing. A payment that is still on its way is Waiting only if its Result is from a Writer or from Find.
func (c *Client) Fate(ctx context.Context, sent Sent) (Fate, error) {
	return tracing.Fate(ctx, c.conn, sent)
}

// Find asks the operators what key sent or paid under id, from any state folder. It may read
// the key's whole chain. The Sent's To is zero unless the id has one note, and they know its mailbox.
// They know nothing of a direct note under a key that an Outbox drew: that is ErrUnknownKey. A note that they have lost is in doubt.
// So is an unknown id, with ErrUnreconciled, while the key has yet to answer for a recovery.
func (c *Client) Find(ctx context.Context, key Key, id string) (Sent, error) {
	sent, err := tracing.Find(ctx, c.conn, key, id)
	return reconciling.UnlessUnreconciled(ctx, c.opener(), key, id, sent, err)
}

// Trace is Client.Trace for all of the chain's returns.
func (r *Records) Trace(ctx context.Context, legs []Leg) error {
	return tracing.TraceByFolder(ctx, r.records, legs)
}

// Trace sets the Fate of each leg. It finds the returns that wait in key's mailbox, and those that key's chain has
// consumed after transition number after. The caller finds the others in its events. A payment's leg must have a Number, or be from Find.
func (c *Client) Trace(ctx context.Context, key Key, after uint64, legs []Leg) error {
	return tracing.Trace(ctx, c.conn, key, after, legs)
}

// TrimmedLegs returns what Trace needs of a payment whose event the folder lacks, or nil. It may ask the operators.
func (r *Records) TrimmedLegs(id string) (legs []Leg, err error) {
	return tracing.TrimmedLegs(r.records, id)
}
