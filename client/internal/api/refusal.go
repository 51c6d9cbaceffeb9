package api

import (
	"errors"
	"fmt"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/slip"
)

// A StoredRefusal is what a state folder keeps of a refusal's cause. errors.Is finds the same kind in it as in the cause.
type StoredRefusal struct {
	Words string
	Kind  slip.Reason // None if no rule of money gave it, or an earlier release stored it
}

// RefusalOf returns what to keep of a cause.
func RefusalOf(cause error) StoredRefusal {
	kind, _ := errors.AsType[slip.Reason](cause)
	if errors.Is(cause, ErrOverdraft) {
		kind = slip.LowBalance
	}
	return StoredRefusal{cause.Error(), kind}
}

func (r StoredRefusal) Error() string { return r.Words }

func (r StoredRefusal) Unwrap() error {
	switch r.Kind {
	case slip.None:
		return nil
	case slip.LowBalance:
		return ErrOverdraft
	}
	return r.Kind
}

// RefusalIn returns what a chain's payout tells of a refusal whose own words are gone.
func RefusalIn(paid *ledger.Payout, words string) StoredRefusal {
	kind := slip.Reason(paid.Reason())
	if kind != slip.None {
		words += ": " + kind.String()
	}
	return StoredRefusal{words, kind}
}

// NoNote returns what the chain's payout has in place of a note's id.
func (r StoredRefusal) NoNote() format.NoteID { return ledger.NoNote(uint8(r.Kind)) }

// Again returns the cause that a repeat gets.
func (r StoredRefusal) Again() error { return fmt.Errorf("%w%.0w", ClosedKey(r.Words), r) }
