package sending

import (
	"context"
	"errors"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/keyed"
)

var errRecipientLeft = errors.New("the recipient is a desk that has left its account, and never had this note")

// settleAtLeaver refuses a note whose recipient has left without it, whoever else has sent it.
// A desk that hands over consumes every note that was saved. So one that it still holds stays in doubt: it may have
// reached a majority only once nobody could credit it. A desk that was abandoned consumes nothing, and what it holds is saved.
func settleAtLeaver(ctx context.Context, c *remote.Conn, note *format.Note, doubt api.Result) api.Result {
	desk, err := c.Standing(ctx, note.To, true)
	if err != nil || !desk.Closed { // without an answer, it stays in doubt
		return doubt
	}
	switch fate, err := c.Search(ctx, note.To, note.ID, api.Payer{}); {
	case err != nil:
	case fate == api.Unknown:
		return api.RefusalError(note.ID, errRecipientLeft)
	case fate == api.Consumed, desk.Leaving == nil:
		return api.Result{Outcome: api.Saved, NoteID: note.ID}
	}
	return doubt
}

// recordMissed makes such a refusal the key's last record, even after a repeat's. A minority may hold the note, and it would pass for saved once it had spread.
func (o *Outbox) recordMissed(ctx context.Context, id string, last *remote.IDRecord) (err error) {
	refusal := &keyed.Binding{Record: *last.Refusing()}
	for range 2 { // a repeat may put its record first
		last, err = o.Client.AppendRecord(ctx, o.Client.AppendSide, o.RecordKey(id), last.Header, refusal)
		if err != nil || last.Terms == refusal.Terms {
			return err
		}
	}
	return errors.New("the refusal could not be recorded")
}
