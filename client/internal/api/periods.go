package api

import (
	"time"

	"noterelay.example/noterelay/internal/format/ledger"
)

// An AccountState is a wallet's account, as one of its teller's transitions left it.
type AccountState struct {
	Number   uint64
	Time     time.Time
	Balances ledger.Balances

	inner Stored
}

// Stored is the part of AccountState that only the library sees.
type Stored struct {
	Record []byte
}

// StoredOf returns it.
func StoredOf(v *AccountState) *Stored { return &v.inner }

// WithStored returns v with that part set.
func WithStored(v AccountState, inner Stored) AccountState {
	v.inner = inner
	return v
}
