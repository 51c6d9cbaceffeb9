package client

import "context"

// A Fate is what became of a note.
type Fate string

// The fates of a note.
const (
	Unknown  Fate = "unknown" // not consumed, and not known to be saved
	Waiting  Fate = "waiting"
	Consumed Fate = "consumed"
)

// Fate asks what became of a note, whether it was sent or paid.
func (c *Client) Fate(ctx context.Context, sent Sent) (Fate, error) {
	if sent.Outcome == Refused {
		return Unknown, nil
	}
	switch consumed, err := c.Consumed(ctx, sent.To, sent.NoteID); {
	case consumed:
		return Consumed, nil
	case err == nil && sent.Outcome == Saved:
		return Waiting, nil
	default:
		return Unknown, err
	}
}

// Fate asks what became of the note sent under id.
func (o *Outbox) Fate(ctx context.Context, id string) (Fate, error) {
	sent, err := o.Get(id)
	if err != nil {
		return Unknown, err
	}
	return o.client.Fate(ctx, sent)
}
