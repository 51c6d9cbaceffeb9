package bench

import (
	"context"
	"errors"
	"slices"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/bench/history"
)

// A scriptedShop ends each try in doubt with its next error, and saves the try after the last.
type scriptedShop struct {
	programs
	errs []error
}

func (s *scriptedShop) buy(_ context.Context, _ *session, o *order) verdict {
	o.id = "basket"
	if len(s.errs) == 0 {
		return verdictOf(client.Result{Outcome: client.Saved})
	}
	err := s.errs[0]
	s.errs = s.errs[1:]
	return verdictOf(client.Result{Outcome: client.InDoubt, Err: err})
}

// The checker wants no debit for what is recorded as refused.
func TestAnOrderThatItsShopperGivesUpIsRecordedAsRefused(t *testing.T) {
	turnedAway := errors.Join(client.ErrBusy, client.ErrNotOrdered)
	for _, c := range []struct {
		errs []error
		want []history.Outcome
	}{
		{[]error{turnedAway}, []history.Outcome{history.Refused}},
		{[]error{client.ErrNotOrdered, turnedAway}, []history.Outcome{history.InDoubt, history.Refused}},
		{[]error{client.ErrTellerSilent, turnedAway}, []history.Outcome{history.InDoubt, history.InDoubt, history.Saved}},
	} {
		r := &run{programs: &scriptedShop{errs: c.errs}, record: new(history.Record)}
		o := &order{buyer: &wallet{run: r, key: client.GenerateKey(), stays: true, session: new(session)}}
		o.place(t.Context())
		var got []history.Outcome
		for try := range r.record.Tries.All() {
			got = append(got, try.Outcome)
		}
		slices.Sort(got) // a table keeps no order
		if !slices.Equal(got, slices.Sorted(slices.Values(c.want))) {
			t.Errorf("after %v the record has %v, want %v", c.errs, got, c.want)
		}
	}
}
