package client

import (
	"noterelay.example/noterelay/client/internal/upgrade"
)

// A desk's suspense list holds the money of earlier releases that no record proves, and any that has no place. It is in no balance and no debt until a person settles it.
type (
	// A SuspenseEntry is one amount in suspense, with its cause and its evidence.
	SuspenseEntry = upgrade.Entry
	// A Suspense says how many entries there are, and what they add up to.
	Suspense = upgrade.Summary
	// A Decision says where an entry's money goes: ToBalance, ToWallet or Dismissed.
	Decision = upgrade.Decision
	// A Destination is one of those three.
	Destination = upgrade.Destination
)

// Where a Decision puts the money.
const (
	ToBalance = upgrade.ToBalance
	ToWallet  = upgrade.ToWallet
	Dismissed = upgrade.Dismissed
)

// Why Settle changes nothing. Each comes with ErrInvalid.
var (
	ErrNoEntry = upgrade.ErrNoEntry
	ErrSettled = upgrade.ErrSettled
)
