// Package movement is the record that a transition keeps of the money that it moved, so that a key alone can list its history.
// The record lies inside the encrypted change. docs/encoding.md has its bytes.
package movement

import (
	"time"

	"noterelay.example/noterelay/internal/format"
)

// A Kind says what became of the money. A reader must expect kinds that it does not know.
type Kind uint8

// The kinds of movement. Only the first three change a balance.
const (
	Paid       Kind = iota + 1 // from the balance, to Party
	Received                   // and credited
	Refunded                   // a payment of this key came back, and was credited
	PassedOn                   // a desk paid Party's money to Payee
	SentBack                   // it was not credited, and went back to its payer
	Uncredited                 // it was not credited, and did not go back
	Suspended                  // it went to the suspense list
)

// A Movement is one payment that a transition made, or one note with an amount that it consumed.
type Movement struct {
	Kind   Kind
	Party  format.Address // who paid, or was paid; zero if nobody vouches for the payer
	Asset  string
	Amount uint64
	ID     string         // a payment's idempotency key
	Direct bool           // it came by a direct note
	Via    format.Address // the desk that passed it on to this key
	Payee  format.Address // to whom this desk passed it on
	Place  *Place         // of a note from this desk's own account

	// Note is not in the record. A reader takes it from the change's payouts, which have it for a payment with an ID.
	Note format.NoteID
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

// Sign is what the kind does to the balance: 1 if it adds its amount, -1 if it takes it, and otherwise 0.
func (k Kind) Sign() int {
	switch k {
	case Paid:
		return -1
	case Received, Refunded:
		return 1
	}
	return 0
}
