package money

import (
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format/seal"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/format/till"
)

func TestATellerHoldsToARequestsExpiryWhateverTheOrdersDeadline(t *testing.T) {
	c := newChain(teller)
	c.book(t, Credited, wages(alice, "USD", 100))
	pays := func(reference string) *Note {
		ref := till.NewRef(seal.OutputKey{}, till.Terms{Asset: "USD", Amount: 10, Reference: reference}, 1000, 2*time.Second)
		return &Note{From: alice, Slip: &slip.Order{Ref: ref, Deadline: 300_000, Payee: shop, Asset: "USD", Amount: 10}}
	}
	c.Now = 3000
	c.book(t, Paid, pays("in time"))
	c.Now++
	if told := only[*slip.Advice](t, c.book(t, Refused, pays("late"))); told.Reason != slip.Expired {
		t.Errorf("a late order is told %+v", told)
	}
	if told := only[*slip.Advice](t, c.book(t, Read, pays("in time"))); told.Event != slip.Paid || !c.balances.Of("USD").Equals64(90) {
		t.Errorf("a late repeat is told %+v, and leaves %v", told, c.balances)
	}
}
