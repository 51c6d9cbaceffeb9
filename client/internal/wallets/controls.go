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
	var account money.Account
	err := readRecord(ctx, c, teller, money.AccountKey(slip.WalletOf(wallet)), &account)
	return account.Controls, err
}

// readRecord fills in a live record of a teller's chain, if that has it.
func readRecord(ctx context.Context, c *remote.Conn, teller format.Key, key string, value codec.Value) error {
	head, err := c.Head(ctx, teller, teller.Address())
	if err != nil {
		return err
	}
	record, err := history.RecordAfter(ctx, c, teller, key, head.Number)
	if err == nil && len(record) > 0 {
		err = codec.Decode(record, value)
	}
	return err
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
	if err := checkControllable(ctx, c, teller.Address(), wallet, controls); err != nil {
		return err
	}
	order := &slip.Control{Wallet: wallet, Controls: controls, LimitsOnly: limitsOnly}
	return sendControl(ctx, c, teller, order, order, func(key [32]byte, from format.Address) format.Hash {
		return money.ControlTag(key, from, *order)
	})
}

var errMembersAddress = api.Invalid(errors.New("that address is a desk's or a teller's of this treasury, " +
	"which pays from its own balance: no freeze or limit at a teller would stop it"))

// checkControllable refuses a freeze or a limit for a member of the teller's treasury. Lifting all is allowed, since it
// may have had them as a wallet. If the operators do not say, it lets them pass: an outage must not stop a freeze.
func checkControllable(ctx context.Context, c *remote.Conn, teller, wallet format.Address, to slip.Controls) error {
	if !to.Frozen && len(to.Limits) == 0 {
		return nil
	}
	treasuryOf := func(key format.Address) format.Hash {
		if standing, err := c.Standing(ctx, key, true); err == nil {
			return standing.Account
		}
		return format.Hash{}
	}
	if treasury := treasuryOf(wallet); treasury != (format.Hash{}) && treasury == treasuryOf(teller) {
		return errMembersAddress
	}
	return nil
}

// sendControl completes the order that a slip holds, sends that from a new key, and waits for the teller's answer.
func sendControl(
	ctx context.Context, c *remote.Conn, teller format.Key, says slip.Slip, order *slip.Control,
	tag func(signerKey [32]byte, from format.Address) format.Hash,
) error {
	if err := CheckLimits(order.Limits); err != nil {
		return err
	}
	sender := api.GenerateKey()
	order.Ref, order.Version = keyed.NewSource(format.Hash{}, c.Now()).Ref, order.Version+1
	order.Tag = tag(seal.DeskOutputKey(c.Net, teller.Signer()), sender.Address())
	reply := Ask(ctx, c, &Request{
		Key: sender, Teller: teller.Address(), Kind: api.KindControl, Ref: order.Ref,
		Slip: func() slip.Slip { return says }, IsDone: func(n *api.Incoming) bool { return n.Kind == api.KindDenial },
	})
	switch {
	case reply.Answer == nil:
		return api.DoubtError(format.NoteID{}, reply.Err).Err
	case reply.Answer.Reason != slip.ControlsSet:
		return api.RefusalError(format.NoteID{}, reply.Answer.Reason).Err
	}
	return nil
}
