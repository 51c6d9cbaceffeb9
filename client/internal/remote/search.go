package remote

import (
	"context"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/link"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
)

// Search asks the operators where a note is. It is Unknown if they do not have it.
func (c *Conn) Search(ctx context.Context, to format.Address, id format.NoteID, from api.Payer) (api.Fate, error) {
	inMailbox := wire.Search{Address: to, Note: id}
	places := []wire.Search{inMailbox}
	if from.Number > 0 { // the note may be on its way, and may arrive between two questions
		places = append(places, wire.Search{Address: from.Chain, Note: id, Number: from.Number}, inMailbox)
	}
	for _, place := range places {
		switch found, _, err := link.Do[*wire.Found](ctx, c.Pool, link.Call{Body: &place}, nil); {
		case err != nil:
			return api.Unknown, err
		case found.Consumed:
			return api.Consumed, nil
		case found.Held:
			return api.Waiting, nil
		}
	}
	return api.Unknown, nil
}

// WaitingStamp returns the number of the payer's latest transition that has a note waiting in a mailbox, or 0.
// It passes over those that are known to be in the chain.
// It may miss a note that is consumed meanwhile, so read the payee's marks afterwards.
func (c *Conn) WaitingStamp(
	ctx context.Context, payer format.Key, mailbox format.Address, known map[wire.PaidBy]bool,
) (number uint64, err error) {
	call, cursor := link.Call{Key: &payer}, wire.Cursor{}
	for {
		call.Body = &wire.AskStamp{Mailbox: mailbox, Cursor: cursor}
		part, operator, err := link.Do[*wire.Stamped](ctx, c.Pool, call, nil)
		if err != nil {
			return 0, err
		}
		for _, paid := range part.Paid {
			if !known[paid] {
				number = max(number, paid.Number)
			}
		}
		cursor, call.Prefer = part.Cursor, &operator
		if !part.More {
			return number, nil
		}
	}
}
