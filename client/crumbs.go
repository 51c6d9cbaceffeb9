package client

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"noterelay.example/noterelay/client/internal/crumb"
	"noterelay.example/noterelay/client/internal/layout"
	"noterelay.example/noterelay/client/internal/statestore"
	"noterelay.example/noterelay/internal/format/ledger"
)

// A desk's store forgets an id of its own when the event is deleted, and one that it has inherited when an archive covers that.
// The same write leaves a crumb. So whoever looks for the record first, and for the crumb second, finds one of them.

const refusedLongAgo = "it was refused, for a reason that this state folder does not have"

// forgetAtOnce is about how many edits one write of that has.
const forgetAtOnce = 4096

// forgetIDs returns the edits that leave only crumbs of a desk's event. The chain does not tell all of an earlier release's payments, so those stay.
func (e *Event) forgetIDs(net *Network) (edits []statestore.Edit) {
	for _, batch := range e.batches() {
		if !e.isForgettable(batch[0].Ref) {
			continue
		}
		if batch[0].ID != "" {
			edits = append(edits, statestore.Edit{Key: layout.IDPrefix + batch[0].ID})
		}
		for i, paid := range batch {
			edits = append(edits, statestore.Edit{Key: layout.RefPrefix + string(paid.Ref[:])})
			if paid.ID != "" {
				edits = append(edits, crumb.Leave(batchKey(net, paid.ID, i), e.Number))
			}
		}
	}
	for i := 0; i < len(e.refused) && e.Account != (Hash{}); i++ {
		edits = append(edits, statestore.Edit{Key: layout.IDPrefix + e.refused[i]}, crumb.Leave(payoutKey(net, e.refused[i]), e.Number))
	}
	return edits
}

// isForgettable is for the event's payment with this Ref. A wallet keeps its ids, since its snapshots list them.
func (e *Event) isForgettable(ref Ref) bool { return e.Account != Hash{} && ref != Ref{} }

// crumble leaves only crumbs of the ids that were inherited from the transitions up to a number.
func (b *book) crumble(ctx context.Context, upTo uint64) error {
	var edits []statestore.Edit
	write := func() error {
		if len(edits) == 0 {
			return nil
		}
		b.gap.opened.Store(true)
		if err := b.store.Apply(edits); err != nil {
			return fmt.Errorf("write the state folder: %w", err)
		}
		edits = nil
		return context.Cause(ctx)
	}
	err := layout.Scan(b.store, layout.PayoutPrefix, func(key string, value []byte) error {
		var paid ledger.PastPayout
		if err := layout.Decode(value, paid.Code); err != nil || paid.Number > upTo {
			return err
		}
		edits = append(edits, statestore.Edit{Key: layout.PayoutPrefix + key}, crumb.Leave(paid.Key, paid.Number))
		if len(edits) < forgetAtOnce {
			return nil
		}
		return write()
	})
	if err != nil {
		return err
	}
	return write()
}

// mayHaveForgotten reports whether an id has a crumb. If the store fails, the search that follows says so.
func (w *Writer) mayHaveForgotten(id string) bool {
	if !w.book.gap.opened.Load() {
		return false
	}
	number, err := crumb.Find(w.book.store, payoutKey(w.client.net, id))
	return number > 0 || err != nil
}

// foundPayouts has nil for a digest whose crumb has proved to be another's.
type foundPayouts map[crumb.Digest]*ledger.PastPayout

// findPayouts returns those that were inherited, skipped or forgotten. It runs outside the loop.
func (w *Writer) findPayouts(ctx context.Context, digests ...crumb.Digest) (foundPayouts, error) {
	if err := w.lookUp(ctx, storeKeysOf(digests)...); err != nil {
		return nil, err
	}
	return w.client.findPayouts(ctx, w.key, w.book, digests)
}

// findPayout is findPayouts for one id.
func (w *Writer) findPayout(ctx context.Context, id string) (*ledger.PastPayout, error) {
	digest := payoutKey(w.client.net, id)
	found, err := w.findPayouts(ctx, digest)
	return found[digest], err
}

func storeKeysOf(digests []crumb.Digest) []string {
	keys := make([]string, len(digests))
	for i, digest := range digests {
		keys[i] = layout.PayoutPrefix + string(digest[:])
	}
	return keys
}

// findPayouts stores nothing of what it reads, or repeats could fill the folder again.
func (c *Client) findPayouts(ctx context.Context, key Key, b *book, digests []crumb.Digest) (foundPayouts, error) {
	found, wanted := foundPayouts{}, map[crumb.Digest]uint64{}
	for i, storeKey := range storeKeysOf(digests) {
		paid := new(ledger.PastPayout)
		stored, err := layout.Get(b.store, storeKey, paid.Code)
		number, crumbErr := crumb.Find(b.store, digests[i])
		switch {
		case err != nil || crumbErr != nil:
			return nil, cmp.Or(err, crumbErr)
		case stored:
			found[digests[i]] = paid
		case number > 0:
			found[digests[i]], wanted[digests[i]] = nil, number
		}
	}
	if len(wanted) == 0 {
		return found, nil
	}
	if err := c.checkFurthest(ctx, key, b, 0); err != nil { // or a lost id would look like a new one
		return nil, err
	}
	var read uint64
	var failure error
	take := func(past *pastChange, err error) bool {
		failure = err
		if err != nil {
			return false
		}
		for _, paid := range past.Payouts {
			if wanted[paid.Key] > 0 {
				found[paid.Key] = &ledger.PastPayout{Payout: paid, Number: past.header.Number}
				delete(wanted, paid.Key)
			}
		}
		read = past.header.Number
		return len(wanted) > 0
	}
	for _, number := range slices.Sorted(maps.Values(wanted)) {
		if number > read && failure == nil && len(wanted) > 0 {
			c.changes(ctx, key, number, number)(take)
		}
	}
	if len(wanted) > 0 && failure == nil { // their crumbs are other ids' too
		c.changesWith(ctx, key, 0, storeKeysOf(slices.Collect(maps.Keys(wanted)))...)(take)
	}
	return found, failure
}

// withForgottenNotes adds the notes that withNotes could not. It runs outside the loop.
func (w *Writer) withForgottenNotes(ctx context.Context, id string, s Settlement) Settlement {
	if s.Outcome != Saved || s.NoteIDs != nil {
		return s
	} else if s.Number == 0 { // an order, which no transition of this key holds
		return Settlement{s.Result, []NoteID{s.NoteID}}
	}
	past, err := w.client.changeAt(ctx, w.key, s.Number)
	if err != nil {
		return Settlement{Result: inDoubt(s.NoteID, err)}
	}
	next := payoutKey(w.client.net, id)
	for _, paid := range past.Payouts {
		if paid.Key == next {
			s.NoteIDs = append(s.NoteIDs, paid.Note)
			next = batchKey(w.client.net, id, len(s.NoteIDs))
		}
	}
	return s
}
