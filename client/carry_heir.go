package client

import (
	"context"
	"fmt"
	"slices"

	"noterelay.example/noterelay/internal/format/wire"
)

// A desk may leave before it has carried over. Its heir then records that very share, from the same tallies, so no other desk's changes.

// finish marks the tally of a desk that has left, and adds what that desk has carried over.
// It reads that from the chain, since any folder may have done it.
func (r *Records) finish(t *Tally, head uint64) error {
	ctx, net := context.Background(), r.client.net
	standing, err := r.client.standing(ctx, t.Desk, true)
	if err != nil || !standing.Closed {
		return err
	}
	paid := map[string]Debt{}
	for _, debt := range t.Paid {
		paid[payoutStoreKey(net, carryID("", debt))] = debt
	}
	for page, err := range r.client.walk(ctx, r.key, wire.ReadChain{Partition: t.Desk, From: 1, Changes: true}, head) {
		read := legacy{onlyLasting: true}
		if err == nil {
			err = read.add(net, r.key, page, head)
		}
		if err != nil {
			return err
		}
		for _, entry := range read.entries {
			if debt, found := paid[entry.Key]; found {
				t.Carried = append(t.Carried, debt)
			}
		}
	}
	t.Final = true
	return nil
}

// Uncarried is Unspent for a desk that has left to an heir, without what it has carried over itself.
func (c *Client) Uncarried(ctx context.Context, account *Account, desk, heir Address, tallies ...*Tally) ([]Debt, error) {
	standing, err := c.standing(ctx, desk, true)
	if err != nil {
		return nil, err
	}
	if named := heirOf(standing); !standing.Closed || named == nil || *named != heir {
		return nil, invalid(fmt.Errorf("%v is no desk that has left to this one", desk))
	}
	i := slices.IndexFunc(tallies, func(t *Tally) bool { return t.Desk == desk && t.Final })
	if i < 0 {
		return nil, invalid(fmt.Errorf("only a tally that desk %v made after it left shows what it has carried over", desk))
	}
	carried := sumsOf(tallies[i].Carried)
	debts, err := Unspent(account, desk, tallies...)
	return slices.DeleteFunc(debts, func(d Debt) bool { return carried[purse{d.Wallet, d.Asset}] > 0 }), err
}

// CarryOverFor is CarryOver for a debt from Uncarried. It takes effect once for each desk, beside the heir's own.
func (w *Writer) CarryOverFor(desk Address, debt Debt, done func(Result)) {
	w.carryOver(carryID(desk.String()+".", debt), debt, done)
}
