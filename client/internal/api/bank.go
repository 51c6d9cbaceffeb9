package api

import (
	"strings"

	"noterelay.example/noterelay/internal/format"
)

// What Discarded says of two notes that carry no money, and that the rules have believed.
const (
	ReasonSettled         = "it says that the bank has settled a payout"
	ReasonDepositDeclined = "it says that a deposit was not credited"
)

const reasonSaysSettled = "it speaks of a settlement, and carries no money"

// Settles reports a bank's word that it has settled this member's payout with the note's Ref.
// A wallet hears that in an Advice.
func (n *Incoming) Settles() bool { return n.Kind == KindSettlement && n.Discarded == ReasonSettled }

// DeclinesDeposit reports that this bank's deposit with the note's Ref was not credited, and never will be.
// Its memo says why. Each deposit has at most one such note.
func (n *Incoming) DeclinesDeposit() bool {
	return n.Kind == KindDeclined && n.Discarded == ReasonDepositDeclined
}

// DebitedNobody reports a direct note or a deposit. Only its sender's word backs its amount.
func (n *Incoming) DebitedNobody() bool { return n.Direct() || n.Kind == KindDeposit }

// IsBanks reports one of the Paid that only a bank makes.
func IsBanks(paid *Outgoing) bool {
	return paid.Kind == KindDeposit || paid.Kind == KindSettlement || paid.Kind == KindReturn
}

// The id of a settlement or a return is one of these, and then that of the payout's note. So each is made once.
const (
	SettleIDPrefix = "nrsettle."
	ReturnIDPrefix = "nrreturn."
)

// PayoutIn returns the payout that such an id is about.
func PayoutIn(id string) (note format.NoteID, is bool) {
	for _, prefix := range []string{SettleIDPrefix, ReturnIDPrefix} {
		if digits, found := strings.CutPrefix(id, prefix); found {
			return note, note.UnmarshalText([]byte(digits)) == nil
		}
	}
	return note, false
}
