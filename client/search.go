package client

import (
	"context"
	"errors"

	"noterelay.example/noterelay/client/internal/link"
	"noterelay.example/noterelay/internal/format/wire"
)

// A state folder is a cache: operators that resume from old disks can lose what it calls saved. So only they say that a note is.

var errNotHeld = errors.New("the operators do not have this note, although it was saved: they have resumed from old disks")

// A payer is the transition that paid a note. It is zero for a direct note, and where that is not known.
type payer struct {
	chain  Address
	number uint64
}

// search asks the operators where a note is. It is Unknown if they do not have it.
func (c *Client) search(ctx context.Context, to Address, id NoteID, from payer) (Fate, error) {
	inMailbox := wire.Search{Address: to, Note: id}
	places := []wire.Search{inMailbox}
	if from.number > 0 { // the note may be on its way, and may arrive between two questions
		places = append(places, wire.Search{Address: from.chain, Note: id, Number: from.number}, inMailbox)
	}
	for _, place := range places {
		switch found, _, err := link.Do[*wire.Found](ctx, c.pool, link.Call{Body: &place}, nil); {
		case err != nil:
			return Unknown, err
		case found.Consumed:
			return Consumed, nil
		case found.Held:
			return Waiting, nil
		}
	}
	return Unknown, nil
}

// confirm returns nil if the operators have a direct note, or its recipient has consumed it.
func (c *Client) confirm(ctx context.Context, to Address, id NoteID) error {
	fate, err := c.search(ctx, to, id, payer{})
	if err == nil && fate == Unknown {
		return errNotHeld
	}
	return err
}
