package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
)

// ErrStranded reports a desk whose leaving could lose money for good. Nothing has changed.
var ErrStranded = errors.New("money could be lost for good")

// Leavers returns the desks that a proposal removes.
func Leavers(p *Proposal) []Address {
	return slices.DeleteFunc(slices.Clone(p.Roster.Left), p.Account.HasLeft)
}

// CheckLeavers returns an ErrInvalid if a proposal removes a desk that has not bound its chain to the account.
// Such a chain could not be closed, and the desk could still bind it afterwards.
func (c *Client) CheckLeavers(ctx context.Context, key Key, p *Proposal) error {
	for _, desk := range Leavers(p) {
		head, err := c.Head(ctx, key, desk)
		if err != nil && !denied(err) {
			return err
		}
		if head.Account != p.Account.ID(c.net) {
			return invalid(fmt.Errorf("%v cannot leave: it has never joined, or this key is not a member's", desk))
		}
	}
	return nil
}

// checkNothingStranded returns ErrStranded unless key can show, now, that each desk that leaves has nothing left.
// Only a desk's own key can see that. Its signature does not tell, since money may have come to it after it signed.
func (c *Client) checkNothingStranded(ctx context.Context, key Key, p *Proposal) error {
	for _, desk := range Leavers(p) {
		if desk != key.Address() {
			return fmt.Errorf("%w: only %v can see whether it holds any, so have that desk apply the change, and remove one desk at a time", ErrStranded, desk)
		}
		if err := c.CheckWoundUp(ctx, key); err != nil {
			return err
		}
	}
	return nil
}

// CheckWoundUp returns ErrStranded, with what to do, if a desk has waiting notes, a balance, debts or held returns.
// It looks in the order in which money moves, so it misses none that a running desk moves meanwhile.
func (c *Client) CheckWoundUp(ctx context.Context, key Key) error {
	for _, err := range c.Inbox(ctx, key) {
		if err != nil {
			return err
		}
		return fmt.Errorf("%w: this desk has waiting notes. Consume them, and pay what they bring to a desk that stays", ErrStranded)
	}
	state, err := c.Balance(ctx, key)
	if err != nil {
		return err
	}
	if slices.ContainsFunc(state.Balances, func(b Balance) bool { return !b.Amount.IsZero() }) {
		return fmt.Errorf("%w: this desk has a balance. Pay it to a desk that stays", ErrStranded)
	}
	reader, err := c.OpenWriter(ctx, key, WriterOptions{})
	if err != nil {
		return err
	}
	_, readErr := reader.Prepare(ctx)
	owes, owesErr := reader.Owes()
	err = errors.Join(readErr, owesErr, reader.Close())
	if err == nil && owes {
		return fmt.Errorf("%w: this desk has paid wallets or a bank money that they can spend only through it, "+
			"or holds returns for full mailboxes. Keep it running until they have taken all that", ErrStranded)
	}
	return err
}
