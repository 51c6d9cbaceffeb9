package client

import (
	"cmp"
	"context"
	"errors"

	"noterelay.example/noterelay/client/internal/layout"
	"noterelay.example/noterelay/internal/clientcore/writer"
	"noterelay.example/noterelay/internal/format/keyed"
)

// A chain knows the idempotency keys of its payments, but not those of direct notes. So a writer
// reserves each key, with the record that an Outbox would write for it, and only the first of the two stands.
//
// That is a write for each payment, which a desk cannot afford. So a desk reserves all keys at once, with
// one record, and no Outbox of its key sends money under one after that. If an Outbox has sent money before,
// it has taken that record, and the desk reserves its keys one by one as a wallet does. messages.go has it do so for messages.

// maxReserving is how many records a writer asks for at once.
const maxReserving = 64

var errDeskSends = invalid(errors.New("this is a desk's key, whose ids are kept for payments from its balance. " +
	"A direct note would not debit the desk: pay the amount instead"))

// A reach is which keys a desk has reserved.
type reach uint8

const (
	unasked reach = iota
	everyKey
	oneByOne
	withEarlier // one by one, and the first key's records count too
)

// reserving is the loop's state of a writer's reservations.
type reserving struct {
	reach reach
	asked map[*writer.Payment]bool
}

// mayPay reports whether no Outbox can send money under a payment's key.
func (w *Writer) mayPay(p *writer.Payment) bool {
	return p.Reserved || w.reserving.reach == everyKey || w.account.Load() != nil && keyed.IsPayID(p.ID)
}

// reserveQueued starts to reserve the keys of the first payments that wait for that.
func (w *Writer) reserveQueued() {
	r := &w.reserving
	if r.reach == everyKey {
		return
	}
	for _, p := range w.core.Queued() {
		mustAskReach := r.reach == unasked && w.account.Load() != nil
		switch {
		case len(r.asked) >= maxReserving, mustAskReach && len(r.asked) > 0:
			return
		case w.mayPay(p) || r.asked[p]:
		case !host{w}.Checked(p): // the record of a rejected repeat, or a thief's, must not hide that the chain has paid it
		case mustAskReach:
			w.ask(p, w.reserveAll)
		default:
			earlier := r.reach == withEarlier
			w.ask(p, func(p *writer.Payment) (func(), error) { return w.reserveOne(p, earlier) })
		}
	}
}

// ask runs a call for a payment outside the loop, and in the loop the step that it returns.
// After an outage the next draft asks again, until the payment is out of time.
func (w *Writer) ask(p *writer.Payment, call func(*writer.Payment) (then func(), err error)) {
	w.reserving.asked[p] = true
	go func() {
		then, err := call(p)
		host{w}.Later(func() {
			delete(w.reserving.asked, p)
			switch {
			case err == nil:
				then()
				w.core.Unblocked()
			case !passing(err) && w.Err() == nil:
				w.core.Withdraw(p, writer.NotTaken(p.ID, err))
			}
		})
	}()
}

func (w *Writer) reserveAll(*writer.Payment) (then func(), err error) {
	side := keyed.AllIDsKey(w.client.net, w.key)
	first, err := w.client.readRecord(w.life, side)
	switch {
	case err != nil:
	case (first == nil || keepsAllIDs(first)) && w.folderHasMessages():
		first, err = w.client.shareIDs(w.life, w.key, true)
	case first == nil:
		first, err = w.client.putRecord(w.life, side, &keyed.Record{Paid: true})
	}
	return func() {
		switch {
		case keepsAllIDs(first):
			w.reserving.reach = everyKey
		case heedsEarlier(w.key, first):
			w.reserving.reach = withEarlier
		default:
			w.reserving.reach = oneByOne
		}
	}, err
}

// reserve records that an id is for a payment, and returns the record that stands. With earlier, that may be the first key's.
func (c *Client) reserve(ctx context.Context, key Key, id string, wanted *keyed.Record, earlier bool) (*idRecord, error) {
	if earlier {
		// A thief can still write that record. So it counts only as a message's or a refusal, and never says that the id is paid.
		first, err := c.readRecord(ctx, keyed.RecordKey(c.net, firstKey(key), id))
		if err != nil || first != nil && (!first.Paid || first.decided() && first.Terms != wanted.Terms) {
			return first, err
		}
	}
	return c.putRecord(ctx, keyed.RecordKey(c.net, key, id), wanted)
}

func (w *Writer) reserveOne(p *writer.Payment, earlier bool) (then func(), err error) {
	if err := w.checkNoHiddenFunds(p.Content.([]Outgoing)); errors.Is(err, ErrInvalid) {
		return func() { w.core.Withdraw(p, writer.Result{Outcome: writer.Refused, Cause: err}) }, nil
	} else if err != nil {
		return nil, err
	}
	first, err := w.client.reserve(w.life, w.key, p.ID, &keyed.Record{Paid: true, Terms: p.Terms, To: p.To}, earlier)
	return func() {
		switch {
		case !first.Paid:
			w.core.Withdraw(p, writer.Result{Outcome: writer.Refused, Cause: usedOtherwise(p.ID, false)})
		case first.Terms == keyed.Refusal(p.Terms):
			p.Reserved, p.Declined = true, cmp.Or(p.Declined, closedKey(refusedElsewhere))
		case first.Terms != p.Terms:
			w.core.Withdraw(p, writer.KeyReused(p.ID))
		case first.Treasury != Hash{}:
			source, _ := first.Source(p.Terms) // which match
			w.core.Withdraw(p, writer.Result{Outcome: writer.InDoubt, Cause: boundError(source)})
		case first.Saved: // by a release whose chains did not carry a wallet's keys
			w.core.Withdraw(p, writer.Result{Outcome: writer.Saved, NoteID: first.Note})
		default:
			p.Reserved = true
		}
	}, err
}

// ReserveID keeps a desk's messages off an idempotency key that it is about to pay p under, or returns ErrKeyReused if one has it.
// That takes a write, so a desk's Writer leaves it to its caller. A wallet's does it by itself.
func (c *Client) ReserveID(ctx context.Context, desk Key, id string, p Payment) error {
	if err := checkID(id); err != nil || keyed.IsForPayment(id) || isSendID(id) {
		return err
	}
	if isMisspelt(id) { // a record would make it pass for one that was used
		if record, err := c.findRecord(ctx, desk, id); record == nil {
			return err
		}
	}
	if wasRecovered(desk) {
		if all, err := c.readRecord(ctx, keyed.AllIDsKey(c.net, desk)); err != nil || heedsEarlier(desk, all) {
			return err // that desk's Writer does it, once it has looked in the chain
		}
	}
	first, err := c.putRecord(ctx, keyed.RecordKey(c.net, desk, id), &keyed.Record{Paid: true, Terms: p.fingerprint(c.net), To: p.To})
	if err == nil && !first.Paid {
		return usedOtherwise(id, false)
	}
	return err
}

// checkNotDesk returns errDeskSends for an amount, unless this key's writers will always reserve their keys one by one.
// For a desk's message, it sees to that.
func (o *Outbox) checkNotDesk(ctx context.Context, id string, p *Payment) error {
	if known, err := o.state.Get(layout.SenderKey); err != nil || known != nil && !wasRecovered(o.key) { // it may be an earlier key's
		return err
	}
	head, err := o.client.Head(ctx, o.key, o.key.Address())
	if err != nil {
		return err
	}
	var first *idRecord
	side := keyed.AllIDsKey(o.client.net, o.key)
	if head.Account == (Hash{}) {
		first, err = o.client.putRecord(ctx, side, &keyed.Record{})
	} else { // the desk may not have asked yet, or may have paid before there were records
		first, err = o.client.readRecord(ctx, side)
	}
	switch {
	case err != nil:
		return err
	case first != nil && !first.Paid:
		return o.apply(layout.PutNumber(layout.SenderKey, 1))
	case p.Amount > 0:
		return errDeskSends
	}
	return o.takeFromDesk(ctx, id, first)
}
