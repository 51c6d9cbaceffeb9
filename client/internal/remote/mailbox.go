package remote

import (
	"context"
	"iter"
	"sync"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/link"
	"noterelay.example/noterelay/client/internal/mailbox"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
)

// Inbox yields each note that waits for key, once, and consumes nothing. Notes
// that cannot be opened, or that a replaced key has signed, have Discarded set. An error ends the sequence.
func (c *Conn) Inbox(ctx context.Context, key format.Key) iter.Seq2[api.Incoming, error] {
	return func(yield func(api.Incoming, error) bool) {
		c.AwaitOwnAnswers(ctx, key.Address())
		box := mailbox.NewReader(c.Pool, key)
		defer box.Close()
		opener := api.LazyOpener(c.Net, key)
		seen, silent := map[format.NoteID]struct{}{}, new(Silences)
		account := sync.OnceValues(func() (*format.Account, error) { return c.AccountIfAny(ctx, key) })
		for first, more := true, true; more; first = false {
			page, err := box.Next(ctx, false, 0)
			if err != nil {
				yield(api.Incoming{}, err)
				return
			}
			if first {
				_ = c.ShowUse(ctx, key, page.Number > 0) // after a failure the next use tries again
			}
			var notes []*format.Note
			mailbox.Unseen(page, seen, func(_ int, note *format.Note) { notes = append(notes, note) })
			opened := api.OpenAll(opener, notes)
			if err := c.shunInInbox(ctx, key.Address(), opened, silent, account); err != nil {
				yield(api.Incoming{}, err)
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

// TellersNotes yields only the notes from tellers that wait for key.
func (c *Conn) TellersNotes(ctx context.Context, key format.Key) iter.Seq2[api.Incoming, error] {
	return c.SomeNotes(ctx, key, func(note *format.Note) bool { return api.IsFromTeller(c.Net, note) })
}

// SomeNotes yields the notes that wait for key and are wanted, and opens no others. It is no use of the key, and asks
// nothing about senders.
func (c *Conn) SomeNotes(
	ctx context.Context, key format.Key, wanted func(*format.Note) bool,
) iter.Seq2[api.Incoming, error] {
	return func(yield func(api.Incoming, error) bool) {
		box, opener, seen := mailbox.NewReader(c.Pool, key), api.LazyOpener(c.Net, key), map[format.NoteID]struct{}{}
		defer box.Close()
		for more := true; more; {
			page, err := box.Next(ctx, false, 0)
			if err != nil {
				yield(api.Incoming{}, err)
				return
			}
			var notes []*format.Note
			mailbox.Unseen(page, seen, func(_ int, note *format.Note) {
				box.Found()
				if wanted(note) {
					notes = append(notes, note)
				}
			})
			for _, incoming := range api.OpenAll(opener, notes) {
				if !yield(incoming, nil) {
					return
				}
			}
			more = page.More
		}
	}
}

// Consumed reports whether a note for the address to was consumed.
func (c *Conn) Consumed(ctx context.Context, to format.Address, id format.NoteID) (bool, error) {
	fate, _, err := link.Do[*wire.Fate](ctx, c.Pool, link.Call{Body: &wire.Lookup{Mailbox: to, Note: id}}, nil)
	return err == nil && fate.Consumed, err
}
