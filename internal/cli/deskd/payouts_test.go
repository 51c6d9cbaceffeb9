package deskd

import (
	"net/http"
	"testing"
)

func TestAPayoutAnswersAsItsDescriptionSays(t *testing.T) {
	w := newWorld(t)
	d, file := w.start(), "to,asset,amount\n"+w.other.Address().String()+",USD,"
	d.ask(http.StatusBadRequest, "POST /v1/payouts", file+"5", "Content-Type", "text/csv")
	d.ask(http.StatusUnprocessableEntity, "POST /v1/payouts?id=may", file+"1001", "Content-Type", "text/csv")
	for range 2 {
		d.ask(http.StatusOK, "POST /v1/payouts?id=may", file+"5", "Content-Type", "text/csv")
	}
	d.expectBalance(995)
}
