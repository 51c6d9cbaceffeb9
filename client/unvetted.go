package client

import (
	"slices"

	"noterelay.example/noterelay/internal/money"
)

// A device that does not trust a treasury cannot tell its advices from forgeries, and must not leave those to fill the mailbox.
// So it believes none, but records what each says, with its signer as the movement's Via. Whoever reads the chain then vets that.

// claimed returns the note as a device that trusts its treasury would see it, if it is such an advice.
func (n *Incoming) claimed() *Incoming {
	if n.unvetted != nil {
		return n.unvetted
	}
	return n
}

func isUnvetted(m *Movement) bool { return m.Treasury != Hash{} && m.Via != Address{} }

// withoutForged leaves out those that are not from the wallet's home, in a treasury that this device trusts.
func withoutForged(net *Network, wallet Address, movements []Movement) []Movement {
	return slices.DeleteFunc(movements, func(m Movement) bool {
		return isUnvetted(&m) && !(&money.Facts{Self: wallet, Trusted: trustedTellers(net)}).Counts(&Stamp{Account: m.Treasury, Partition: m.Via})
	})
}
