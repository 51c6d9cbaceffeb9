package client

import (
	"context"
	"fmt"
	"slices"
)

// A desk may leave before it has carried over. Its heir then records that very share, from the same tallies, so no other desk's changes.

// finish marks the tally of a desk that has left, and adds what that desk has carried over.
func (t *Tally) finish(folders []*Records) error {
	if len(folders) == 0 {
		return nil
	}
	standing, err := folders[0].client.standing(context.Background(), t.Desk, true)
	if err != nil || !standing.Closed {
		return err
	}
	t.Final = true
	for _, debt := range t.Paid {
		for _, records := range folders {
			known, err := records.Knows(carryID("", debt))
			if err != nil {
				return err
			}
			if known {
				t.Carried = append(t.Carried, debt)
				break
			}
		}
	}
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
