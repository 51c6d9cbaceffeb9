package folder

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/crumb"
	"noterelay.example/noterelay/client/internal/layout"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/client/internal/statestore"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/keyed"
)

// Records are what a key's Writer had stored when they were opened. They only read,
// so they can be used while the Writer runs, in this process or another.
type Records struct {
	Client *remote.Conn
	Key    format.Key
	Book   *Book
	open   []*Pending // stored, and not known to be committed
}

// OpenRecords reads the part of the folder state that key's Writer keeps.
func OpenRecords(ctx context.Context, c *remote.Conn, key format.Key, state string) (*Records, error) {
	store := statestore.InMemory()
	if state != "" {
		var err error
		store, err = statestore.OpenSnapshot(ctx, c.StorePath(state, key, "writer"))
		if err != nil {
			return nil, err
		}
	}
	book, open, err := OpenBook(store, key.Address())
	if err != nil {
		return nil, errors.Join(err, store.Close())
	}
	return &Records{Client: c, Key: key, Book: book, open: open}, nil
}

// Refresh asks the operators which of the last transitions were committed, so that Events yields them.
// It is ErrAstray if the chain ends before one that was. The records can still be read.
func (r *Records) Refresh(ctx context.Context) error {
	if len(r.open) == 0 {
		return nil
	}
	for stretch, err := range r.Client.Headers(ctx, r.Key, r.Key.Address(), r.open[0].Number) {
		if errors.Is(err, api.ErrInvalid) {
			return cmp.Or(CheckFurthest(ctx, r.Client, r.Key, r.Book, 0), err)
		} else if err != nil {
			return err
		}
		for i := range stretch.Headers {
			if len(r.open) == 0 || stretch.Headers[i].Hash(r.Client.Net) != r.open[0].Hash {
				return nil
			}
			r.Book.Advance(r.open[0].Event)
			r.open = r.open[1:]
		}
	}
	return nil
}

// Number returns the number of the last transition that is known to be committed.
func (r *Records) Number() uint64 {
	head, _ := r.Book.Head()
	return head.Number
}

// Last returns that transition's number and hash, for Client.Lacks.
func (r *Records) Last() format.Leaf {
	head, _ := r.Book.Head()
	return format.Leaf{Number: head.Number, Hash: head.Hash}
}

// Trimmed returns the number up to which events were deleted.
func (r *Records) Trimmed() uint64 { return r.Book.Trimmed.Load() }

// Events yields the committed events after transition number after, as far as they are kept.
// A number past the chain's end is ErrInvalid.
func (r *Records) Events(after uint64) iter.Seq2[*api.Event, error] {
	return func(yield func(*api.Event, error) bool) {
		if err := r.Client.CheckCursor(context.Background(), r.Key, after, r.Number()); err != nil {
			yield(nil, err)
			return
		}
		for after := max(after, r.Trimmed()); after < r.Number(); {
			e, err := r.Book.EventAfter(after)
			if !yield(e, err) || err != nil {
				return
			}
			after = e.Number
		}
	}
}

// InDoubtAs returns the key from NewPayID under which p is in a transition that is not known to be committed, or "".
func (r *Records) InDoubtAs(p api.Payment) string {
	for _, transition := range r.open {
		for _, paid := range transition.Paid {
			if keyed.IsForPayment(paid.ID) && api.Fingerprint(&paid.Payment, r.Client.Net) == api.Fingerprint(&p, r.Client.Net) {
				return paid.ID
			}
		}
	}
	return ""
}

// Unconfirmed returns the event that pays under id in a transition that is not known to be committed, or nil.
// A running Writer stores each commit only with its next write, so this may be one that the operators have lost.
func (r *Records) Unconfirmed(id string) *api.Event {
	for _, transition := range r.open {
		if slices.ContainsFunc(transition.Paid, func(paid api.Outgoing) bool { return paid.ID == id }) {
			return transition.Event
		}
	}
	return nil
}

// AllUnconfirmed returns the events of all such transitions.
func (r *Records) AllUnconfirmed() (events []*api.Event) {
	for _, transition := range r.open {
		events = append(events, transition.Event)
	}
	return events
}

// Knows reports whether the Writer has paid under id, or tried to.
func (r *Records) Knows(id string) (bool, error) {
	own, ownErr := r.Book.Store.Get(layout.IDPrefix + id)
	digest := api.PayoutKey(r.Client.Net, id)
	found, err := FindPayouts(context.Background(), r.Client, r.Key, r.Book, []crumb.Digest{digest})
	return own != nil || found[digest] != nil, errors.Join(ownErr, err)
}

// Close releases the records.
func (r *Records) Close() error { return r.Book.Store.Close() }
