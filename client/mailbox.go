package client

import (
	"context"
	"iter"
	"sync"

	"noterelay.example/noterelay/client/internal/link"
	"noterelay.example/noterelay/client/internal/mailbox"
	"noterelay.example/noterelay/internal/format/wire"
)

// Inbox yields each note that waits for key, once, and consumes nothing. Notes
// that cannot be opened, or that a replaced key has signed, have Discarded set. An error ends the sequence.
func (c *Client) Inbox(ctx context.Context, key Key) iter.Seq2[Incoming, error] {
	return func(yield func(Incoming, error) bool) {
		c.awaitOwnAnswers(ctx, key.Address())
		box := mailbox.NewReader(c.pool, key)
		defer box.Close()
		opener := lazyOpener(c.net, key)
		seen, silent := map[NoteID]struct{}{}, new(silences)
		account := sync.OnceValues(func() (*Account, error) { return c.accountOf(ctx, key) })
		claim := sync.OnceFunc(func() { _ = c.ClaimPayments(ctx, key) }) // after a failure the next use tries again
		for more := true; more; {
			page, err := box.Next(ctx, false, 0)
			if err != nil {
				yield(Incoming{}, err)
				return
			}
			claim()
			var notes []*Note
			mailbox.Unseen(page, seen, func(_ int, note *Note) { notes = append(notes, note) })
			opened := openAll(opener, notes)
			if err := c.shunInInbox(ctx, key.Address(), opened, silent, account); err != nil {
				yield(Incoming{}, err)
				return
			}
			for _, incoming := range opened {
				if !yield(incoming, nil) {
					return
				}
			}
			if len(notes) > 0 {
				box.Found()
			}
			more = page.More
		}
	}
}

// Consumed reports whether a note for the address to was consumed.
func (c *Client) Consumed(ctx context.Context, to Address, id NoteID) (bool, error) {
	fate, _, err := link.Do[*wire.Fate](ctx, c.pool, link.Call{Body: &wire.Lookup{Mailbox: to, Note: id}}, nil)
	return err == nil && fate.Consumed, err
}
