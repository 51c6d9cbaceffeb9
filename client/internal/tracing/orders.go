package tracing

import (
	"fmt"
	"time"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/internal/clientcore/writer"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/slip"
)

// A wallet pays out of its account by an order to its home, which alone pays or refuses it. That needs no chain,
// so devices that share a key do not fence each other. source.go says which account an id pays from.

// OrderLife is how long after a try its teller still pays it. It leaves room for a clock that is wrong.
const OrderLife = 5 * time.Minute

// VerdictOf returns the result of an order that its teller has refused for a reason, or else paid.
func VerdictOf(ref slip.Ref, reason slip.Reason) api.Result {
	result := api.Result{Outcome: api.Saved, NoteID: api.NoteIDOf(ref)}
	switch reason {
	case slip.None:
	case slip.LowBalance, slip.FromBank: // a bank orders only what its own balance lacks
		result = api.RefusalError(format.NoteID{}, tellersRefusal{reason, ledger.ErrOverdraft})
	case slip.OtherTerms:
		result = api.RefusalError(format.NoteID{}, tellersRefusal{reason, writer.ErrKeyReused})
	case slip.Expired:
		result = api.RefusalError(format.NoteID{}, fmt.Errorf("%w, or this machine's clock is over %v behind", reason, OrderLife))
	default:
		result = api.RefusalError(format.NoteID{}, reason)
	}
	result.Ref = ref
	return result
}

// A tellersRefusal is a Reason for which the library has an error of its own.
type tellersRefusal struct {
	slip.Reason
	is error
}

func (r tellersRefusal) Unwrap() []error { return []error{r.Reason, r.is} }
