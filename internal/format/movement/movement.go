// Package movement is the record that a transition keeps of the money that it moved, so that a key alone can list its history.
// The record lies inside the encrypted change. docs/internals/encoding.md has its bytes.
package movement

import (
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/slip"
)

// A Kind says what became of the money. A reader must expect kinds that it does not know.
type Kind uint8

// The kinds of movement. Sign says which change a balance. Refused, TakenBack and Swept happen only in a wallet's account.
const (
	Paid       Kind = iota + 1 // from the balance, to Party
	Received                   // and credited
	Refunded                   // a payment of this key came back, and was credited
	PassedOn                   // a desk paid Party's money to Payee
	SentBack                   // it was not credited, and went back to its payer
	Uncredited                 // it was not credited, and did not go back
	Suspended                  // it went to the suspense list
	Refused                    // an order will never be paid
	TakenBack                  // an unclaimed credit was recalled
	Swept                      // what the desk Party owed the wallet has moved to its account
	Offered                    // it is reserved at a teller. A desk has one for each teller, which is the Party.
	Released                   // what was left of an offer has come back
	Gave                       // a take has paid it. For a desk the Party is the teller, and the Payee the maker.
	Got                        // it is a leg of a trade with Party
	Deposited                  // a bank has made a deposit for Party. Via is the teller that it went to, if any.
	Declined                   // that was not credited, as Party says
	Settled                    // a bank has paid a payout outside. Party is the other side.
	GaveBack                   // a bank has returned Party's payout, by way of any Via
)

// MaxMemo is how much of a memo a record keeps.
const MaxMemo = 4096

// A Movement is one payment that a transition made, or one note with an amount that it consumed.
type Movement struct {
	Kind   Kind
	Party  format.Address // who paid, or was paid; zero if nobody vouches for the payer
	Asset  string
	Amount uint64
	ID     string         // a payment's idempotency key
	Direct bool           // it came by a direct note or a deposit, which debited nobody
	Via    format.Address // the desk that passed it on to this key
	Payee  format.Address // to whom this desk passed it on; or the desk that has left, whose leg or release this is
	Place  *Place         // of a note from this desk's own account, a return that it took, or a payment to a lone key
	Ref    slip.Ref       // of an advice, a payment or a return that came, or a payment with no ID
	Trade  *slip.Trade    // of a leg, a release, a take that came back, or a deal that was refused

	// The rest is what an advice told a wallet. That money moved in its account in Treasury, and not in its own balance.
	Treasury     format.Hash
	Entry        uint64    // the number of that change to the account, which an advice may repeat
	Time         time.Time // at which the teller sent the advice, or for a repeat gave the verdict
	Reason       slip.Reason
	Memo         string
	MemoUnproved bool // only the teller vouches for it
	MemoCut      bool // it was longer than MaxMemo

	// Note is not in the record. A reader takes it from the change's payouts, which have it for a payment with an ID.
	// For a payout that a bank has credited, it is in the change's edits.
	Note format.NoteID
	// BeforeRecovery is not in the record either. A reader sets it if Time is before the operators' last recovery,
	// which may have lost this change, or its other half.
	BeforeRecovery bool
}

// TradeID returns what both parties' statements call the trade that m is a leg of: its taker, and the take's Ref.
// The owner is the key whose movement it is. It is "" for any other movement.
func (m *Movement) TradeID(owner format.Address) string {
	switch {
	case m.Kind != Gave && m.Kind != Got:
		return ""
	case m.Trade != nil && !m.Trade.Taker:
		return slip.TradeID(m.Party, m.Trade.Ref)
	case m.Kind == Got && m.Payee != format.Address{}:
		owner = m.Payee
	}
	return slip.TradeID(owner, m.Ref)
}

// A Place is the transition that paid a note, and the note's index among its outputs. A bounce has number 0.
type Place struct {
	Number uint64
	Index  uint16
}

// A Record is a transition's movements, those that it consumed first.
type Record struct {
	Time      time.Time // at which it was signed, by its writer's clock, in whole milliseconds
	Movements []Movement
}

// Sign is what the kind does to the balance or the account: 1 if it adds its amount, -1 if it takes it, and otherwise 0.
func (k Kind) Sign() int {
	switch k {
	case Paid, TakenBack, Offered, Gave, GaveBack:
		return -1
	case Received, Refunded, Swept, Released, Got:
		return 1
	}
	return 0
}
