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

// The kinds of movement. Only the first three change a key's own balance, and only if the movement names no Treasury.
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
)
