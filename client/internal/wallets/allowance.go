package wallets

import (
	"context"
	"fmt"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/money"
)

// Allowance reads from a teller's chain what a bank may deposit to its wallets.
func Allowance(ctx context.Context, c *remote.Conn, teller format.Key, bank format.Address) (slip.Controls, error) {
	var allowed money.Allowance
	switch account, err := c.JoinedAccount(ctx, teller); {
	case err != nil:
		return allowed.Controls, err
	case !account.IsTeller(teller.Address()):
		return allowed.Controls, api.Invalid(fmt.Errorf("%v is no teller, or has never run", teller.Address()))
	}
	err := readRecord(ctx, c, teller, money.AllowanceKey(bank), &allowed)
	return allowed.Controls, err
}

// SetAllowance is SetControls for that.
func SetAllowance(
	ctx context.Context, c *remote.Conn, teller format.Key, bank format.Address, allowed slip.Controls,
) error {
	order := &slip.Allowance{Control: slip.Control{Wallet: bank, Controls: allowed}}
	return sendControl(ctx, c, teller, order, &order.Control, func(key [32]byte, from format.Address) format.Hash {
		return money.AllowanceTag(key, from, *order)
	})
}
