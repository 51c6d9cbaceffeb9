package client

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"

	"noterelay.example/noterelay/client/internal/crumb"
	"noterelay.example/noterelay/client/internal/layout"
	"noterelay.example/noterelay/client/internal/statestore"
	"noterelay.example/noterelay/internal/format/keyed"
)

// Records are what a key's Writer had stored when they were opened. They only read,
// so they can be used while the Writer runs, in this process or another.
type Records struct {
	client *Client
	key    Key
	book   *book
	open   []*pending // stored, and not known to be committed
}

// ErrChanged says that a running Writer has deleted a file that Records needed. Open them again.
var ErrChanged = statestore.ErrChanged

// OpenRecords reads the part of the folder state that key's Writer keeps.
func (c *Client) OpenRecords(ctx context.Context, key Key, state string) (*Records, error) {
	store := statestore.InMemory()
	if state != "" {
		var err error
		store, err = statestore.OpenSnapshot(ctx, c.storePath(state, key, "writer"))
		if err != nil {
			return nil, err
		}
	}
	book, open, err := openBook(store, key.Address())
	if err != nil {
		return nil, errors.Join(err, store.Close())
	}
	return &Records{client: c, key: key, book: book, open: open}, nil
}

// Refresh asks the operators which of the last transitions were committed, so that Events yields them.
// It is ErrAstray if the chain ends before one that was. The records can still be read.
func (r *Records) Refresh(ctx context.Context) error {
	if len(r.open) == 0 {
		return nil
	}
	for stretch, err := range r.client.Headers(ctx, r.key, r.key.Address(), r.open[0].Number) {
		if errors.Is(err, ErrInvalid) {
			return cmp.Or(r.client.checkFurthest(ctx, r.key, r.book, 0), err)
		} else if err != nil {
			return err
		}
		for i := range stretch.Headers {
			if len(r.open) == 0 || stretch.Headers[i].Hash(r.client.net) != r.open[0].Hash {
				return nil
			}
			r.book.advance(r.open[0].Event)
			r.open = r.open[1:]
		}
	}
	return nil
}

// Number returns the number of the last transition that is known to be committed.
func (r *Records) Number() uint64 {
	head, _ := r.book.head()
	return head.Number
}

// Last returns that transition's number and hash, for Client.Lacks.
func (r *Records) Last() Leaf {
	head, _ := r.book.head()
	return Leaf{Number: head.Number, Hash: head.Hash}
}

// Trimmed returns the number up to which events were deleted.
func (r *Records) Trimmed() uint64 { return r.book.trimmed.Load() }

// Events yields the committed events after transition number after, as far as they are kept.
// A number past the chain's end is ErrInvalid.
func (r *Records) Events(after uint64) iter.Seq2[*Event, error] {
	return func(yield func(*Event, error) bool) {
		if err := r.client.checkCursor(context.Background(), r.key, after, r.Number()); err != nil {
			yield(nil, err)
			return
		}
		for after := max(after, r.Trimmed()); after < r.Number(); {
			e, err := r.book.eventAfter(after)
			if !yield(e, err) || err != nil {
				return
			}
			after = e.Number
		}
	}
}

// InDoubtAs returns the key from NewPayID under which p is in a transition that is not known to be committed, or "".
func (r *Records) InDoubtAs(p Payment) string {
	for _, transition := range r.open {
		for _, paid := range transition.Paid {
			if keyed.IsForPayment(paid.ID) && paid.fingerprint(r.client.net) == p.fingerprint(r.client.net) {
				return paid.ID
			}
		}
	}
	return ""
}

// Unconfirmed returns the event that pays under id in a transition that is not known to be committed, or nil.
// A running Writer stores each commit only with its next write, so this may be one that the operators have lost.
func (r *Records) Unconfirmed(id string) *Event {
	for _, transition := range r.open {
		if slices.ContainsFunc(transition.Paid, func(paid Outgoing) bool { return paid.ID == id }) {
			return transition.Event
		}
	}
	return nil
}

// Knows reports whether the Writer has paid under id, or tried to.
func (r *Records) Knows(id string) (bool, error) {
	own, ownErr := r.book.store.Get(layout.IDPrefix + id)
	digest := payoutKey(r.client.net, id)
	found, err := r.client.findPayouts(context.Background(), r.key, r.book, []crumb.Digest{digest})
	return own != nil || found[digest] != nil, errors.Join(ownErr, err)
}

// Close releases the records.
func (r *Records) Close() error { return r.book.store.Close() }
