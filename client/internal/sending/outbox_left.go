package sending

import (
	"context"
	"errors"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/keyed"
)

var (
	errRecipientLeft = errors.New("the recipient is a desk that has left its account, and never had this note")
	errLeftUnread    = errors.New("the recipient is a desk that has left its account, and nobody will credit this note")
)

// settleAtLeaver gives the outcome of a note with no receipt, if its recipient has left, and otherwise the one that it is given.
// A note that such a desk holds unconsumed stays in doubt. A minority may have had it when it was refused, and spread it since.
func settleAtLeaver(ctx context.Context, c *remote.Conn, note *format.Note, otherwise api.Result) api.Result {
	desk, err := c.Standing(ctx, note.To, true)
	if err == nil && !desk.Closed || err != nil && otherwise.Outcome == api.InDoubt {
		return otherwise
	}
	fate := api.Waiting
	if err == nil {
		fate, err = c.Search(ctx, note.To, note.ID, api.Payer{})
	}
	switch {
	case err != nil:
		return api.DoubtError(note.ID, err)
	case fate == api.Unknown:
		return api.RefusalError(note.ID, errRecipientLeft)
	case fate == api.Consumed:
		return api.Result{Outcome: api.Saved, NoteID: note.ID}
	}
	return api.DoubtError(note.ID, errLeftUnread)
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
