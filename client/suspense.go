package client

import (
	"noterelay.example/noterelay/internal/money/suspense"
)

// A desk's suspense list holds the money of earlier releases that no record proves, and any that has no place. It is in no balance and no debt until a person settles it.
type (
	// A SuspenseEntry is one amount in suspense, with its cause and its evidence.
	SuspenseEntry = suspense.Entry
	// A Suspense says how many entries there are, and what they add up to.
	Suspense = suspense.Summary
	// A Decision says where an entry's money goes: ToBalance, ToWallet or Dismissed.
	Decision = suspense.Decision
	// A Destination is one of those three.
	Destination = suspense.Destination
)

// Where a Decision puts the money.
const (
	ToBalance = suspense.ToBalance
	ToWallet  = suspense.ToWallet
	Dismissed = suspense.Dismissed
)

// Why Settle changes nothing. Each comes with ErrInvalid.
var (
	ErrNoEntry = suspense.ErrNoEntry
	ErrSettled = suspense.ErrSettled
)
