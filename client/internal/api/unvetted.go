package api

import (
	"slices"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/movement"
	"noterelay.example/noterelay/internal/money"
)

// A device that does not trust a treasury cannot tell its advices from forgeries, and must not leave those to fill the mailbox.
// So it believes none, but records what each says, with its signer as the movement's Via. Whoever reads the chain then vets that.

// Claimed returns the note as a device that trusts its treasury would see it, if it is such an advice.
func Claimed(n *Incoming) *Incoming {
	if n.inner.Unvetted != nil {
		return n.inner.Unvetted
	}
	return n
}

func IsUnvetted(m *movement.Movement) bool {
	return m.Treasury != format.Hash{} && m.Via != format.Address{}
}

// WithoutForged leaves out those that are not from the wallet's home, in a treasury that this device trusts.
func WithoutForged(net *format.Network, wallet format.Address, movements []movement.Movement) []movement.Movement {
	return slices.DeleteFunc(movements, func(m movement.Movement) bool {
		return IsUnvetted(&m) && !(&money.Facts{Self: wallet, Trusted: TrustedTellers(net)}).Counts(&format.Stamp{Account: m.Treasury, Partition: m.Via})
	})
}
