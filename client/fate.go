package client

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/keyed"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/wire"
)

// A Fate is what became of a note.
type Fate string

// The fates of a note.
const (
	Unknown  Fate = "unknown" // the operators do not have it, or whether it came back cannot be told from here
	Waiting  Fate = "waiting"
	Consumed Fate = "consumed" // taken by its recipient, which may still send it back

	// Client.Fate, which has no key, never tells these.
	Arrived        Fate = "arrived"   // a teller has put it in its recipient's account or mailbox
	Unclaimed      Fate = "unclaimed" // it is in the account of a key that was never used, so Writer.Recall can take it back in time
	Returned       Fate = "returned"
	PartlyReturned Fate = "partly_returned"
)

// Fate asks the operators whether a note waits for sent.To or is consumed, whether it was sent or paid. Trace also finds returns.
// The Outcome counts for nothing. A payment that is still on its way is Waiting only if its Result is from a Writer or from Find.
func (c *Client) Fate(ctx context.Context, sent Sent) (Fate, error) {
	if sent.NoteID == (NoteID{}) {
		return Unknown, nil
	}
	if sent.NoteID == noteIDOf(sent.Ref) {
		return Unknown, invalid(errors.New("a wallet's order has no one note, so only Trace can tell its fate"))
	}
	if sent.To == (Address{}) {
		return Unknown, fmt.Errorf("note %v is saved, but only the state folder that paid it knows where to ask whether it was consumed", sent.NoteID)
	}
	return c.search(ctx, sent.To, sent.NoteID, sent.payer)
}

// Fate asks what became of the note sent under id, from this folder or another.
// It may read the key's whole chain.
func (o *Outbox) Fate(ctx context.Context, id string) (Fate, error) {
	sent, err := o.find(ctx, id, 0)
	if err != nil {
		return Unknown, err
	}
	legs := []Leg{sent.Leg()}
	if err := o.client.Trace(ctx, o.key, 0, legs); err != nil {
		return Unknown, err
	}
	return legs[0].Fate, nil
}

// Find is Get that asks the operators too. A note that they have lost is in doubt.
func (o *Outbox) Find(ctx context.Context, id string) (Sent, error) {
	sent, err := o.findAfter(ctx, id, 0)
	if err != nil || sent.Number == 0 {
		return sent, err
	}
	return o.client.unlessLost(ctx, o.key, sent)
}

// findAfter is Find for an id that no transition has up to a number. It leaves a payment's notes for Trace to look for.
func (o *Outbox) findAfter(ctx context.Context, id string, after uint64) (Sent, error) {
	sent, err := o.find(ctx, id, after)
	if leg := sent.Leg(); !leg.Saved || !leg.Direct() {
		return sent, err
	}
	if err == nil {
		err = o.client.confirm(ctx, sent.To, sent.NoteID)
	}
	if err != nil {
		sent.Result = inDoubt(sent.NoteID, err)
	}
	if errors.Is(err, errNotHeld) {
		return sent, nil
	}
	return sent, err
}

// find returns the note that id names. That is this folder's, unless the operators lack it and name another.
func (o *Outbox) find(ctx context.Context, id string, after uint64) (Sent, error) {
	here, hereErr := o.Get(id)
	if hereErr != nil && !errors.Is(hereErr, ErrUnknownKey) {
		return here, hereErr
	}
	if here.Outcome == Saved {
		if err := o.client.confirm(ctx, here.To, here.NoteID); !errors.Is(err, errNotHeld) {
			return here, err
		}
	}
	anywhere, err := o.client.findAfter(ctx, o.key, id, after)
	if hereErr == nil && (errors.Is(err, ErrUnknownKey) || err == nil && anywhere.NoteID == here.NoteID && anywhere.Outcome != Refused) {
		return here, nil
	}
	return anywhere, err
}

// Find asks the operators what key sent or paid under id, from any state folder. It may read
// the key's whole chain. The Sent's To is zero unless the id has one note, and they know its mailbox.
// They know nothing of a direct note under a key that an Outbox drew: that is ErrUnknownKey. A note that they have lost is in doubt.
func (c *Client) Find(ctx context.Context, key Key, id string) (Sent, error) {
	sent, err := c.findAfter(ctx, key, id, 0)
	if err != nil {
		return sent, err
	}
	return c.unlessLost(ctx, key, sent)
}

func (c *Client) findAfter(ctx context.Context, key Key, id string, after uint64) (Sent, error) {
	if keyed.IsVoid(id) {
		return Sent{ID: id, Result: refusedVoid()}, nil
	}
	if source, ordered := keyed.ClaimedSource(id, c.treasuries()); ordered {
		return c.findOrder(ctx, key, Sent{ID: id}, source)
	}
	if _, own := keyed.ClaimedSource(id, []Hash{{}}); keyed.NamesSource(id) && !own {
		return Sent{}, invalid(keyed.ErrOtherTreasury)
	}
	record, err := c.findRecord(ctx, key, id)
	if err != nil {
		return Sent{}, err
	}
	if record != nil && record.Treasury != (Hash{}) {
		source, _ := record.Source(record.Terms) // its own
		if c.isUnlisted(source.Treasury) {
			return Sent{}, errUnlisted(source.Treasury)
		}
		return c.findOrder(ctx, key, Sent{ID: id, To: record.To}, source)
	}
	sent := Sent{ID: id}
	if record != nil {
		sent.To, sent.Result = record.To, inDoubt(record.Note, errors.New("it was begun, and is not known to be saved"))
		if record.Saved {
			sent.Result = Result{Outcome: Saved, NoteID: record.Note}
		}
		if !record.Paid {
			closed, err := c.refusesNote(ctx, key, id, record)
			if closed {
				sent.Result = refusedBefore(record.Note, "it was refused before")
			}
			return sent, err
		}
	}
	header, paid, at, err := c.findPayout(ctx, key, id, after)
	if err != nil {
		return Sent{}, err
	}
	sent.place = at
	if sent.Outcome == Saved { // by RecordEarlierIDs
		sent.place.unlisted = header == nil
		return sent, nil
	}
	sent.NoteID = NoteID{} // only the payout names a payment's note
	switch {
	case header != nil && paid.Refuses():
		sent.Result = refusedBefore(paid.Note, "the key's writer refused it")
	case header != nil:
		sent.Result = Result{Outcome: Saved, NoteID: paid.Note, Number: header.Number, payer: payer{key.Address(), header.Number}}
		// A wallet of an earlier release may have paid through a desk, and a desk's record may be that of a repeat with other terms.
		// That of a batch names only its first recipient.
		if header.Account == (Hash{}) || at.batch || record != nil && [16]byte(record.Terms[:]) != paid.Terms {
			sent.To = Address{}
		}
		movements, err := c.paidUnder(ctx, key, id, header.Number)
		if len(movements) == 1 {
			m := movements[0]
			sent.To, sent.Ref, sent.place.asset, sent.place.amount = m.Party, c.RefOf(key, id, 0), m.Asset, m.Amount
		}
		return sent, err
	case record == nil:
		return c.findUnrecorded(ctx, key, id)
	}
	return sent, nil
}

// refusesNote reports whether the last record of a direct note's id is a refusal. Only the first record tells that from a repeat.
func (c *Client) refusesNote(ctx context.Context, key Key, id string, last *idRecord) (bool, error) {
	if !last.decided() {
		return false, nil
	}
	side := keyed.RecordKey(c.net, firstKey(key), id)
	page, err := c.readChain(ctx, side, wire.ReadChain{Partition: side.Address(), From: 1, Changes: true}, 0)
	if err != nil || len(page.Changes) == 0 {
		return false, err
	}
	var first keyed.Record
	err = keyed.Open(c.net, side, &page.Stretch.Headers[0], page.Changes[0], &first)
	return err == nil && last.Terms == keyed.Refusal(first.Terms), err
}

// findPayout returns the transition of key's chain, after a number, that paid or refused id. It may be nil.
func (c *Client) findPayout(ctx context.Context, key Key, id string, after uint64) (*Header, *ledger.Payout, place, error) {
	wanted, second := payoutKey(c.net, id), batchKey(c.net, id, 1)
	for past, err := range c.changesWith(ctx, key, after, payoutStoreKey(c.net, id)) {
		if err != nil {
			return nil, nil, place{}, err
		}
		if index := slices.IndexFunc(past.Payouts, func(p ledger.Payout) bool { return p.Key == wanted }); index >= 0 {
			at := placeOf(&format.Transition{Header: *past.header, Change: past.sealed}, past.Change, index)
			at.batch = slices.ContainsFunc(past.Payouts, func(p ledger.Payout) bool { return p.Key == second })
			return past.header, &past.Payouts[index], at, nil
		}
	}
	return nil, nil, place{}, nil
}

// A place says which output of its chain a payment is.
type place struct {
	number   uint64
	index    uint16
	later    uint16 // it may as well be one of so many outputs after that
	unlisted bool   // no transition lists it, as none of the first release's did
	batch    bool   // further payments have the same id
	amount   uint64 // if the chain tells it
	asset    string // likewise
	treasury Hash   // if it is an order, which has no place
}

// placeOf returns the place of a change's payout. Payouts are in the order of the outputs, and leave out those with no id.
func placeOf(t *format.Transition, change ledger.Change, payout int) place {
	if change.Payouts[payout].Refuses() {
		return place{}
	}
	listed := slices.IndexFunc(change.Payouts, func(p ledger.Payout) bool { return p.Refuses() }) // which come last
	if listed < 0 {
		listed = len(change.Payouts)
	}
	outputs := format.MaxOutputs
	if tags := editsOf(change)[ledger.TagsKey(t.Number)]; t.Public().Salt != (format.Salt{}) {
		outputs = (len(tags) - ledger.SaltBytes) / ledger.TagBytes
	} else if tags != nil {
		outputs = len(tags) / ledger.TagBytes // at most, since a salt may follow
	}
	return place{number: t.Number, index: uint16(payout), later: uint16(max(outputs-listed, 0))}
}
