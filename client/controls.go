package client

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/keyed"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/seal"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/money"
)

type (
	// Controls are what a teller allows one wallet. A frozen one can still be paid.
	Controls = slip.Controls
	// A Limit bounds the payments of one asset. A payer that has any can pay no asset that has none.
	Limit = slip.Limit
)

// Unlimited stands for a part of a Limit that is not set.
const Unlimited = slip.Unlimited

// IsOverLimit reports a payment that a Limit has refused.
func IsOverLimit(err error) bool {
	return errors.Is(err, slip.OverPaymentLimit) || errors.Is(err, slip.OverDailyLimit) || errors.Is(err, slip.BarredAsset)
}

// CheckLimits returns an ErrInvalid unless a desk or a wallet could have these.
func CheckLimits(limits []Limit) error {
	if len(limits) > slip.MaxLimits {
		return invalid(fmt.Errorf("at most %d assets can have limits", slip.MaxLimits))
	}
	for i, limit := range limits {
		if err := ledger.CheckAsset(limit.Asset, 1); err != nil {
			return invalid(err)
		} else if slices.ContainsFunc(limits[:i], func(l Limit) bool { return l.Asset == limit.Asset }) {
			return invalid(fmt.Errorf("%s has two limits", limit.Asset))
		}
	}
	return nil
}

// Controls reads a wallet's from its teller's chain. For a key that is not the wallet's home it returns ErrInvalid.
func (c *Client) Controls(ctx context.Context, teller Key, wallet Address) (Controls, error) {
	if err := c.checkIsHome(ctx, teller, wallet); err != nil {
		return Controls{}, err
	}
	head, err := c.Head(ctx, teller, teller.Address())
	if err != nil {
		return Controls{}, err
	}
	var account money.Account
	record, err := c.recordAfter(ctx, teller, money.AccountKey(slip.WalletOf(wallet)), head.Number)
	if err == nil && len(record) > 0 {
		err = codec.Decode(record, &account)
	}
	return account.Controls, err
}

// SetControls has a running teller record a wallet's, and fences none of its hosts. Give it what Controls returned, with
// your changes. If another call has set them since, it is ErrRefused, though a freeze in it may hold. After ErrInDoubt, read and set them again.
func (c *Client) SetControls(ctx context.Context, teller Key, wallet Address, controls Controls) error {
	return c.setControls(ctx, teller, wallet, controls, false)
}

// SetLimits is SetControls for a change that leaves Frozen as it was read. If it is refused, it has frozen nothing.
func (c *Client) SetLimits(ctx context.Context, teller Key, wallet Address, controls Controls) error {
	return c.setControls(ctx, teller, wallet, controls, true)
}

func (c *Client) setControls(ctx context.Context, teller Key, wallet Address, controls Controls, limitsOnly bool) error {
	if err := CheckLimits(controls.Limits); err != nil {
		return err
	}
	sender, order := GenerateKey(), &slip.Control{Ref: keyed.NewSource(Hash{}, c.now()).Ref, Wallet: wallet, Controls: controls}
	order.Version++
	if limitsOnly {
		order.MarkLimitsOnly()
	}
	order.Tag = money.ControlTag(seal.DeskOutputKey(c.net, teller.Signer()), sender.Address(), *order)
	reply := c.ask(ctx, &request{
		key: sender, teller: teller.Address(), kind: KindControl, ref: order.Ref,
		slip: func() slip.Slip { return order }, isDone: func(n *Incoming) bool { return n.Kind == KindDenial },
	})
	switch {
	case reply.answer == nil:
		return inDoubt(NoteID{}, reply.err).Err
	case reply.answer.Reason != slip.ControlsSet:
		return refused(NoteID{}, reply.answer.Reason).Err
	}
	return nil
}
