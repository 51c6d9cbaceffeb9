package client

import (
	"context"
	"slices"
)

// Under an earlier release, a wallet paid through the desks that owed it. What a desk passes on after
// the upgrade is a credit like any other, which the payee's home knows by the start of the note's id.

// errEarlierPayment refuses the recall of any other payment of those releases.
var errEarlierPayment error = earlierPayment{}

type earlierPayment struct{}

func (earlierPayment) Error() string {
	return "an earlier release made this payment. It is final, unless a desk passed it on for a wallet after the upgrade: recall that with the state folder that paid"
}

// Unwrap gives the reason for which any final payment is refused.
func (earlierPayment) Unwrap() error { return ErrClaimed }

// isPassedOn reports a leg of such a payment.
func (leg *Leg) isPassedOn() bool { return leg.Ref == Ref{} && leg.Via != leg.To }

// asOrder returns it as the tellers of a treasury know it.
func (leg Leg) asOrder(treasury Hash) Leg {
	leg.Ref, leg.treasury = leg.returnRef(), treasury
	return leg
}

// passedOnLegs returns those of an id, as orders. Only the state folder that paid has them.
func (w *Writer) passedOnLegs(ctx context.Context, id string) (legs []Leg, _ error) {
	folder := Records{client: w.client, key: w.key, book: w.book}
	event, err := folder.EventOf(id)
	if event != nil {
		legs = event.legs()[id]
	} else if err == nil {
		legs, err = folder.TrimmedLegs(id)
	}
	legs = slices.DeleteFunc(legs, func(leg Leg) bool { return !leg.isPassedOn() })
	for i, leg := range legs {
		via, err := w.client.standing(ctx, leg.Via, true)
		if err != nil {
			return nil, err
		}
		legs[i] = leg.asOrder(via.Account)
	}
	return legs, err
}

// tracePassedOn goes on with such a leg, once a desk of a treasury has consumed it.
func (c *Client) tracePassedOn(ctx context.Context, key Key, treasury Hash, leg *Leg) error {
	order, tellers := leg.asOrder(treasury), c.net.Tellers[treasury]
	if !leg.isPassedOn() || len(tellers) == 0 {
		return nil
	}
	if payee, err := c.standing(ctx, leg.To, false); err != nil || payee.Account == treasury {
		return err
	}
	err := c.traceCredit(ctx, key, tellers, &order)
	if order.Fate != Waiting { // which is also said of one that was passed on before the upgrade, and is final
		leg.Fate, leg.Reason = order.Fate, order.Reason
	}
	return err
}
