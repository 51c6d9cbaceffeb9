package client

import (
	"context"
	"errors"
	"slices"
	"strings"

	"noterelay.example/noterelay/client/internal/crumb"
	"noterelay.example/noterelay/client/internal/layout"
	"noterelay.example/noterelay/internal/format/ledger"
)

// A desk's folder can spare a reader nearly all of the chain. These calls give the same answers as the Client's.

// vouches returns the transition up to which the folder has every id or its crumb, and every record. It may be 0.
func (r *Records) vouches(ctx context.Context) (uint64, error) {
	head, _ := r.book.head()
	if whole, err := r.book.number(layout.WholeKey); err != nil || whole < wholeMark || head.Account == (Hash{}) {
		return 0, err
	}
	err := r.client.checkFurthest(ctx, r.key, r.book, 0)
	if errors.Is(err, ErrAstray) {
		return 0, nil
	}
	return r.book.inherited, err
}

// vouchesForLasting is vouches for the records that a gap lacks.
func (r *Records) vouchesForLasting(ctx context.Context) (uint64, error) {
	if filled, end := r.book.gap.bounds(); filled < end {
		return 0, nil
	}
	return r.vouches(ctx)
}

// Event returns that of a committed transition, or nil if the folder does not have it.
func (r *Records) Event(number uint64) (*Event, error) {
	e := new(Event)
	if found, err := layout.Get(r.book.store, layout.Numbered(layout.EventPrefix, number), e.code); !found || err != nil || number > r.Number() {
		return nil, err
	}
	return e, nil
}

// EventOf returns the event that paid or refused an id, or nil.
func (r *Records) EventOf(id string) (*Event, error) {
	var e entry
	if _, err := layout.Get(r.book.store, layout.IDPrefix+id, e.code); err != nil {
		return nil, err
	}
	return r.Event(e.number)
}

// chainLegs returns those of an id that the folder has inherited or forgotten, unless an earlier release paid it.
func (r *Records) chainLegs(ctx context.Context, id string) (legs []Leg, _ error) {
	c, digest := r.client, payoutKey(r.client.net, id)
	found, err := c.findPayouts(ctx, r.key, r.book, []crumb.Digest{digest})
	if found[digest] == nil {
		return nil, err
	}
	number := found[digest].Number
	paid, err := c.paidUnder(ctx, r.key, id, number)
	for i, m := range paid {
		part := Part{Via: m.Party, Amount: m.Amount, NoteID: m.Note}
		legs = append(legs, Leg{Part: part, To: m.Party, Asset: m.Asset, Ref: c.RefOf(r.key, id, i), Number: number, Saved: true})
	}
	return legs, err
}

// Find is Outbox.Find, for an outbox of the same key.
func (r *Records) Find(ctx context.Context, outbox *Outbox, id string) (Sent, error) {
	after, err := r.vouchesForLasting(ctx)
	if err != nil {
		return Sent{}, err
	}
	if after > 0 {
		if known, err := r.Knows(id); err != nil {
			return Sent{}, err
		} else if known {
			after = 0
		}
	}
	return outbox.findAfter(ctx, id, after)
}

// Trace is Client.Trace for all of the chain's returns.
func (r *Records) Trace(ctx context.Context, legs []Leg) error {
	after, err := r.vouchesForLasting(ctx)
	if err != nil || len(legs) == 0 {
		return err
	}
	for i := range legs {
		records, err := r.book.store.GetAll(legs[i].returnRecords())
		if err != nil {
			return err
		} else if legs[i].unlisted || slices.ContainsFunc(records, func(value []byte) bool { return value != nil }) {
			after = 0
		}
	}
	return r.client.Trace(ctx, r.key, max(after, legs[0].Number), legs)
}

// OwedAt is Client.OwedAt.
func (r *Records) OwedAt(ctx context.Context, root *Root) (Balances, error) {
	leaf, err := leafOf(root, r.key)
	if err != nil {
		return nil, err
	}
	debts, err := r.debtsAt(ctx, leaf.Number)
	if debts == nil || err != nil { // a running desk may have deleted a file
		return r.client.OwedAt(ctx, r.key, root)
	}
	return r.client.sumDebts(ctx, r.key, debts, root)
}

// debtsAt returns the folder's debts if they are those after a transition too, and otherwise nil.
func (r *Records) debtsAt(ctx context.Context, number uint64) (ledger.Debts, error) {
	known, err := r.vouches(ctx)
	from, to := min(known, number)+1, max(known, number)
	if known == 0 || err != nil || to > from+leastTail/headerWeight { // an archive is nearer
		return nil, err
	}
	isDebt := func(e ledger.Edit) bool { return strings.HasPrefix(e.Key, ledger.OwedPrefix) }
	if from <= to {
		for past, err := range r.client.changes(ctx, r.key, from, to) {
			if err != nil || past.header.Number <= to && slices.ContainsFunc(past.Edits, isDebt) {
				return nil, err
			}
		}
	}
	debts, records := ledger.Debts{}, layout.Records{Store: r.book.store}
	for from := ledger.OwedPrefix; ; {
		key, value, err := records.Next(from, ledger.OwedEnd)
		if err != nil || value == nil {
			return debts, err
		}
		if err := debts.Apply([]ledger.Edit{{Key: key, Value: value}}); err != nil {
			return nil, err
		}
		from = key + "\x00"
	}
}
