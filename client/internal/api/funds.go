package api

import (
	"errors"
	"fmt"

	"noterelay.example/noterelay/internal/format"
)

// Funds name the one source that a lone key pays from. The zero value is the default: the key's account in the
// network file's first treasury with tellers, or with no such treasury its own balance. Balances never choose.
type Funds struct {
	named    bool
	treasury format.Hash
}

// OwnBalance is what the key's own chain holds.
var OwnBalance = Funds{named: true}

// AccountIn returns the key's account at its teller in a treasury.
func AccountIn(treasury format.Hash) Funds { return Funds{true, treasury} }

// ParseFunds reads a treasury's id, or "own".
func ParseFunds(text string) (Funds, error) {
	if text == "own" {
		return OwnBalance, nil
	}
	var treasury format.Hash
	if treasury.UnmarshalText([]byte(text)) != nil || treasury == (format.Hash{}) {
		return Funds{}, Invalid(errors.New(`give a treasury's id, as the balance lists it, or "own"`))
	}
	return AccountIn(treasury), nil
}

// Treasury returns the one that f names. It is zero for the key's own balance, and for the default.
func (f Funds) Treasury() format.Hash { return f.treasury }

func (f Funds) String() string {
	switch {
	case !f.named:
		return "the default source"
	case f == OwnBalance:
		return "the key's own balance"
	}
	return fmt.Sprintf("the account in the treasury %v", f.treasury)
}

// NamingSource returns a wallet's result with the treasury that it was paid from, or zero for its own balance.
// A refusal says so in words too, since another source may have the money.
func NamingSource(r Result, treasury format.Hash) Result {
	r.Treasury = treasury
	if r.Outcome == Refused && (treasury != format.Hash{} || errors.Is(r.Err, ErrOverdraft)) {
		r.Err = fmt.Errorf("%w (paying from %v)", r.Err, AccountIn(treasury))
	}
	return r
}
