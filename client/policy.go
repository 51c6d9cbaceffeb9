package client

import (
	"noterelay.example/noterelay/internal/format/ledger"
)

// A Policy says whose notes a partition credits. Under any policy, a desk credits
// what its account's desks and tellers pay and what its banks deposit, and a wallet credits
// what the members of the network's Trusted accounts pay. The zero Policy adds nobody.
type Policy = ledger.Policy

// Removed is what has been taken out of a Policy. The chain records that by itself, and a program may add to it. It changes no rule.
type Removed = ledger.Removed
