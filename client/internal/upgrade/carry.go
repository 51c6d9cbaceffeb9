package upgrade

import (
	"strings"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
)

// The first release kept no record of what a desk owes wallets. A desk carries such a balance over with a message
// to the wallet, and the transition that pays the message records the debt. Its idempotency key makes that happen once.
const CarryIDPrefix = "nrcarry1."

// CarryID returns the idempotency key that carries a debt over. Leaver is nil, unless an heir does so for that desk.
func CarryID(leaver *format.Address, debt Debt) string {
	whose := ""
	if leaver != nil {
		whose = leaver.String() + "."
	}
	return CarryIDPrefix + whose + debt.Wallet.String() + debt.Asset
}

// CarriedFor returns the desk whose debt an id carries over, in the chain of the desk own.
func CarriedFor(own format.Address, id string) format.Address {
	whose, _, named := strings.Cut(strings.TrimPrefix(id, CarryIDPrefix), ".") // an asset may have a dot too, but then follows an address
	if leaver, err := format.ParseAddress(whose); named && err == nil && len(id) > len(CarryIDPrefix)+2*len(whose) {
		return leaver
	}
	return own
}

// Carry records a desk's debt. If that covers all that the wallet has returned ahead of it,
// those returns are proved, and those of the desk's own money go from the list to the balances.
func Carry(b Books, desk format.Address, debt Debt, balances *ledger.Balances) {
	owe(b, desk, debt.Wallet, debt.Asset, debt.Amount)
	if b.Get(aheadKey(desk, debt.Wallet, debt.Asset)) != nil || b.Get(aheadKey(format.Address{}, debt.Wallet, debt.Asset)) != nil {
		return
	}
	for _, like := range []Entry{{}, {Unvouched: true}, {Unvouched: true, Tagged: true}} {
		like.Cause, like.Party, like.Asset, like.Desk = Uncovered, debt.Wallet, debt.Asset, desk
		key := like.key()
		if e, err := ReadEntry(b.Get(key)); err == nil && balances.Credit(e.Asset, e.Amount) == nil {
			remove(b, key, e)
			b.Set(SettledKey(e.ID), codec.Encode(&Decision{To: ToBalance, Asset: e.Asset, Amount: e.Amount}))
		}
	}
}
