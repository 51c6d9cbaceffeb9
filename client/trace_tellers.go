package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"noterelay.example/noterelay/internal/format/keyed"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/slip"
)

// What became of a payment that passed a teller.

// A trail is what a wallet's advices say of one order.
type trail struct {
	verdict *Movement
	refunds []Movement
}

// trailOf reads the mailbox and then the chain, since advices move that way.
func (c *Client) trailOf(ctx context.Context, key Key, source keyed.Source) (t trail, _ error) {
	heed := func(m Movement) {
		switch {
		case m.Treasury != source.Treasury, m.Ref != source.Ref:
		case m.Kind == MovementPaid, m.Kind == MovementRefused:
			// The first word of a verdict dates it. A teller gives another only if a recovery has lost the earlier.
			if t.verdict == nil || (m.Kind == t.verdict.Kind) == m.Time.Before(t.verdict.Time) {
				t.verdict = &m
			}
		case m.Kind == MovementRefunded && !slices.ContainsFunc(t.refunds, func(known Movement) bool { return known.Entry == m.Entry }):
			t.refunds = append(t.refunds, m)
		}
	}
	for note, err := range c.Inbox(ctx, key) {
		if err != nil {
			return t, err
		} else if note.Advice != nil && !note.Silent() {
			heed(note.Movement())
		}
	}
	for posting, err := range c.Postings(ctx, key, 0, 0) {
		if err != nil {
			return t, err
		}
		for _, m := range posting.Movements {
			heed(m)
		}
	}
	return t, nil
}

// findOrder is Find for an id that pays from an account.
func (c *Client) findOrder(ctx context.Context, key Key, sent Sent, source keyed.Source) (Sent, error) {
	t, err := c.trailOf(ctx, key, source)
	sent.Result = inDoubt(NoteID{}, errors.New("no verdict on it has reached the wallet"))
	if t.verdict != nil {
		sent.To, sent.Result = t.verdict.Party, verdictOf(source.Ref, t.verdict.Reason)
	}
	sent.Ref, sent.place.treasury = source.Ref, source.Treasury
	return sent, err
}

// findUnrecorded is Find for an id with no record. A recovery can have lost that, and kept its order.
func (c *Client) findUnrecorded(ctx context.Context, key Key, id string) (Sent, error) {
	for _, treasury := range c.treasuries() {
		if standing, err := c.standing(ctx, key.Address(), false); err != nil {
			return Sent{}, err
		} else if standing.Account != (Hash{}) {
			break
		}
		sent, err := c.findOrder(ctx, key, Sent{ID: id}, keyed.Source{Treasury: treasury, Ref: keyed.OrderRef(c.net, key, id)})
		if err != nil || sent.Outcome != InDoubt {
			return sent, err
		}
	}
	if isSendID(id) {
		return Sent{}, fmt.Errorf("only the state folder that sent under %.80q knows what became of it, since operators keep no record of a drawn id%.0w", id, ErrUnknownKey)
	}
	return Sent{}, fmt.Errorf("%w: %.80q", ErrUnknownKey, id)
}

func (c *Client) traceOrder(ctx context.Context, key Key, leg *Leg) error {
	t, err := c.trailOf(ctx, key, keyed.Source{Treasury: leg.treasury, Ref: leg.Ref})
	leg.Fate, leg.Saved = Unknown, t.verdict != nil && t.verdict.Kind == MovementPaid
	switch {
	case err != nil, !leg.Saved:
		return err
	case t.refunds != nil:
		leg.Asset, leg.Amount = t.verdict.Asset, t.verdict.Amount
		back := new(ledger.CameBack)
		for _, m := range t.refunds {
			back = back.With(m.Asset, m.Amount)
			leg.MarkReturned(back.Asset, back.Amount, cmp.Or(m.Memo, m.Reason.String()))
		}
		return nil
	}
	leg.Fate, leg.To, leg.Amount, leg.Via = Arrived, t.verdict.Party, t.verdict.Amount, c.homeOf(leg.treasury, key.Address())
	if payee, err := c.standing(ctx, leg.To, true); err != nil || payee.Account == leg.treasury {
		return err
	}
	leg.Via, leg.paidAt = c.homeOf(leg.treasury, leg.To), t.verdict.Time
	return c.traceCredit(ctx, key, c.net.Tellers[leg.treasury], leg)
}

// traceAtHome goes on with a desk's payment, which may have gone to its payee's home.
func (c *Client) traceAtHome(ctx context.Context, key Key, leg *Leg) error {
	if leg.Via == leg.To && leg.Fate != Unknown {
		return nil
	}
	tellers, err := c.tellersFor(ctx, key, leg)
	if len(tellers) == 0 {
		return err
	}
	if home := slip.WalletOf(leg.To).Home(tellers); leg.Via == leg.To {
		leg.Fate, err = c.search(ctx, home, leg.NoteID, payer{})
		if leg.Fate != Unknown {
			leg.Via = home
		}
	}
	if leg.Fate != Consumed {
		return err
	}
	err = c.traceCredit(ctx, key, tellers, leg)
	if leg.Fate == Waiting { // the home has had it, and has no credit
		leg.Fate = Returned
	}
	return err
}

// traceCredit asks a wallet's home about a payment to it.
func (c *Client) traceCredit(ctx context.Context, key Key, tellers []Address, leg *Leg) error {
	switch reason, err := c.question(ctx, key, tellers, leg); {
	case err != nil:
		return err
	case reason == slip.TooSoon, reason == slip.Unclaimed:
		leg.Fate = Unclaimed
	case isUndone(reason):
		leg.Fate, leg.Reason = Returned, reason.String()
	case reason == slip.NoSuchCredit:
		leg.Fate = Waiting
	default:
		leg.Fate = Arrived
	}
	return nil
}

// paidUnder returns what one transition paid under an id. An earlier release recorded nothing.
func (c *Client) paidUnder(ctx context.Context, key Key, id string, number uint64) (paid []Movement, _ error) {
	past, err := c.changeAt(ctx, key, number)
	if err != nil {
		return nil, err
	}
	r := postingReader{net: c.net, key: key}
	if err := r.meetDesks(ctx, c, past.header); err != nil {
		return nil, err
	}
	posting, err := r.read(past.header, past.sealed)
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(posting.Movements, func(m Movement) bool { return m.ID != id }), nil
}
