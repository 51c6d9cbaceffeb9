package client

import (
	"noterelay.example/noterelay/client/internal/upgrade"
)

type (
	// A Debt is an amount of one asset between a desk and a key outside its account.
	Debt = upgrade.Debt
	// A Tally sums what went between a desk and outsiders with no record of a debt.
	Tally = upgrade.Tally
)
