package client

import (
	"noterelay.example/noterelay/internal/format/movement"
)

type (
	// A Movement is a payment, or a consumed note with an amount, as the chain records it. Only an advice's has a memo.
	Movement = movement.Movement
	// A MovementKind says what became of the money. Expect more kinds than these.
	MovementKind = movement.Kind
)

// The kinds of movement. Sign says which change a balance. That is the key's own if the movement names no Treasury.
const (
	MovementPaid       = movement.Paid
	MovementReceived   = movement.Received
	MovementRefunded   = movement.Refunded
	MovementPassedOn   = movement.PassedOn
	MovementSentBack   = movement.SentBack
	MovementUncredited = movement.Uncredited
	MovementSuspended  = movement.Suspended
	MovementRefused    = movement.Refused
	MovementTakenBack  = movement.TakenBack
	MovementSwept      = movement.Swept
	MovementOffered    = movement.Offered
	MovementReleased   = movement.Released
	MovementGave       = movement.Gave
	MovementGot        = movement.Got
	MovementDeposited  = movement.Deposited
	MovementDeclined   = movement.Declined
	MovementSettled    = movement.Settled
	MovementGaveBack   = movement.GaveBack
)
