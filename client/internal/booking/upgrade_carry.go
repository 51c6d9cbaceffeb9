package booking

import (
	"errors"
	"strings"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/upgrade"
	"noterelay.example/noterelay/internal/money"
)

var errCarryNeedsDesk = errors.New("only a desk can carry a balance over, and only to a key outside its account")

// oweCarried records the debt, if a payment is the message of CarryOver.
func (d *Draft) oweCarried(out api.Outgoing) error {
	if !strings.HasPrefix(out.ID, api.CarryIDPrefix) {
		return nil
	}
	if d.Account == nil || d.Opaque || d.Account.Index(out.To) >= 0 {
		return errCarryNeedsDesk
	}
	carried, _ := money.CarriedIn(out.Memo)
	upgrade.Carry(d, upgrade.CarriedFor(d.Key.Address(), out.ID), upgrade.Debt{Wallet: out.To, Asset: out.Asset, Amount: carried.Amount}, &d.Balances)
	return nil
}
