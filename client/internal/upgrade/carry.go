package upgrade

import (
	"strings"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/money"
	"noterelay.example/noterelay/internal/money/suspense"
)

// The first release kept no record of what a desk owes wallets. A desk carries such a balance over with a message
// to the wallet, and the transition that pays the message records the debt.

// CarryID returns the idempotency key that carries a debt over. Leaver is nil, unless an heir does so for that desk.
func CarryID(leaver *format.Address, debt Debt) string {
	whose := ""
	if leaver != nil {
		whose = leaver.String() + "."
	}
	return money.CarryIDPrefix + whose + debt.Wallet.String() + debt.Asset
}

// CarriedFor returns the desk whose debt an id carries over, in the chain of the desk own.
func CarriedFor(own format.Address, id string) format.Address {
	whose, _, named := strings.Cut(strings.TrimPrefix(id, money.CarryIDPrefix), ".") // an asset may have a dot too, but then follows an address
	if leaver, err := format.ParseAddress(whose); named && err == nil && len(id) > len(money.CarryIDPrefix)+2*len(whose) {
		return leaver
	}
	return own
}

// Carry records a desk's debt. If that covers all that the wallet has returned ahead of it,
// those returns are proved, and those of the desk's own money go from the list to the balances.
func Carry(b suspense.Books, desk format.Address, debt Debt, balances *ledger.Balances) {
	suspense.Owe(b, desk, debt.Wallet, debt.Asset, debt.Amount)
	if b.Get(suspense.AheadKey(desk, debt.Wallet, debt.Asset)) != nil || b.Get(suspense.AheadKey(format.Address{}, debt.Wallet, debt.Asset)) != nil {
		return
	}
	for _, like := range []suspense.Entry{{}, {Unvouched: true}, {Unvouched: true, Tagged: true}} {
		like.Cause, like.Party, like.Asset, like.Desk = suspense.Uncovered, debt.Wallet, debt.Asset, desk
		key := like.Key()
		if e, err := suspense.ReadEntry(b.Get(key)); err == nil && balances.Credit(e.Asset, e.Amount) == nil {
			suspense.Remove(b, key, e)
			b.Set(suspense.SettledKey(e.ID), codec.Encode(&suspense.Decision{To: suspense.ToBalance, Asset: e.Asset, Amount: e.Amount}))
		}
	}
}
