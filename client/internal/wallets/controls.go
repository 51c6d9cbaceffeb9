package wallets

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/history"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/keyed"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/seal"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/money"
)

// IsOverLimit reports a payment that a Limit has refused.
func IsOverLimit(err error) bool {
	return errors.Is(err, slip.OverPaymentLimit) || errors.Is(err, slip.OverDailyLimit) || errors.Is(err, slip.BarredAsset)
}

// CheckLimits returns an ErrInvalid unless a desk or a wallet could have these.
func CheckLimits(limits []slip.Limit) error {
	if len(limits) > slip.MaxLimits {
		return api.Invalid(fmt.Errorf("at most %d assets can have limits", slip.MaxLimits))
	}
	for i, limit := range limits {
		if err := ledger.CheckAsset(limit.Asset, 1); err != nil {
			return api.Invalid(err)
		} else if slices.ContainsFunc(limits[:i], func(l slip.Limit) bool { return l.Asset == limit.Asset }) {
			return api.Invalid(fmt.Errorf("%s has two limits", limit.Asset))
		}
	}
	return nil
}

// Controls reads a wallet's from its teller's chain. For a key that is not the wallet's home it returns ErrInvalid.
func Controls(ctx context.Context, c *remote.Conn, teller format.Key, wallet format.Address) (slip.Controls, error) {
	if err := history.CheckIsHome(ctx, c, teller, wallet); err != nil {
		return slip.Controls{}, err
	}
	head, err := c.Head(ctx, teller, teller.Address())
	if err != nil {
		return slip.Controls{}, err
	}
	var account money.Account
	record, err := history.RecordAfter(ctx, c, teller, money.AccountKey(slip.WalletOf(wallet)), head.Number)
	if err == nil && len(record) > 0 {
		err = codec.Decode(record, &account)
	}
	return account.Controls, err
}

// SetControls has a running teller record a wallet's, and fences none of its hosts. Give it what Controls returned, with
// your changes. If another call has set them since, it is ErrRefused, though a freeze in it may hold. After ErrInDoubt, read and set them again.
func SetControls(ctx context.Context, c *remote.Conn, teller format.Key, wallet format.Address, controls slip.Controls) error {
	return setControls(ctx, c, teller, wallet, controls, false)
}

// SetLimits is SetControls for a change that leaves Frozen as it was read. If it is refused, it has frozen nothing.
func SetLimits(ctx context.Context, c *remote.Conn, teller format.Key, wallet format.Address, controls slip.Controls) error {
	return setControls(ctx, c, teller, wallet, controls, true)
}

func setControls(ctx context.Context, c *remote.Conn, teller format.Key, wallet format.Address, controls slip.Controls, limitsOnly bool) error {
	if err := CheckLimits(controls.Limits); err != nil {
		return err
	}
	sender, order := api.GenerateKey(), &slip.Control{Ref: keyed.NewSource(format.Hash{}, c.Now()).Ref, Wallet: wallet, Controls: controls}
	order.Version, order.LimitsOnly = order.Version+1, limitsOnly
	order.Tag = money.ControlTag(seal.DeskOutputKey(c.Net, teller.Signer()), sender.Address(), *order)
	reply := Ask(ctx, c, &Request{
		Key: sender, Teller: teller.Address(), Kind: api.KindControl, Ref: order.Ref,
		Slip: func() slip.Slip { return order }, IsDone: func(n *api.Incoming) bool { return n.Kind == api.KindDenial },
	})
	switch {
	case reply.Answer == nil:
		return api.DoubtError(format.NoteID{}, reply.Err).Err
	case reply.Answer.Reason != slip.ControlsSet:
		return api.RefusalError(format.NoteID{}, reply.Answer.Reason).Err
	}
	return nil
}
