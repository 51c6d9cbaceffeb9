package deskd

import (
	"fmt"
	"net/http"
	"strings"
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

func TestAPayoutPaysNothingInADryRunOrWithAnotherTotal(t *testing.T) {
	w := newWorld(t)
	d, to := w.start(), w.other.Address().String()
	file := "id,to,asset,amount\npay-a," + to + ",USD,100\npay-b," + to + ",USD,125"
	post := func(status int, query, file string) map[string]any {
		t.Helper()
		return d.ask(status, "POST /v1/payouts?"+query, file, "Content-Type", "text/csv")
	}
	if said := post(http.StatusBadRequest, "expect=USD=225", file[:len(file)-1])["error"].(string); !strings.Contains(said, "USD=112") {
		t.Errorf("of a file that was cut, it says %s", said)
	}
	for _, query := range []string{"expect=USD=225&expect=EUR=1", "expect=EUR=225", "expect=225", "expect=", "dry_run=", "dryrun=true"} {
		post(http.StatusBadRequest, query, file)
	}
	const counts = "map[open:%d outcome:checked paid:0 paid_earlier:%d refused:[] totals:map[USD:225]]"
	if got := fmt.Sprint(post(http.StatusOK, "dry_run=true", file)["result"]); got != fmt.Sprintf(counts, 2, 0) {
		t.Errorf("a dry run says %s", got)
	}
	d.expectBalance(1000)
	post(http.StatusOK, "expect=USD=225", file)
	if got := fmt.Sprint(post(http.StatusOK, "dry_run=true&expect=USD=225", file)["result"]); got != fmt.Sprintf(counts, 0, 2) {
		t.Errorf("a dry run after the payout says %s", got)
	}
	d.expectBalance(775)
}

func TestADryRunFindsThatARunHasChangedItsNamesAndBindsNone(t *testing.T) {
	w := newWorld(t)
	d, to := w.start(), w.other.Address().String()
	withIDs, without := "id,to,asset,amount\na,"+to+",USD,1\n", "to,asset,amount\n"+to+",USD,1\n"
	post := func(status int, query, file string) {
		t.Helper()
		d.ask(status, "POST /v1/payouts?"+query, file, "Content-Type", "text/csv")
	}
	post(http.StatusOK, "dry_run=true&id=may", without)
	post(http.StatusOK, "id=may", withIDs)
	post(http.StatusOK, "dry_run=true&id=may", withIDs)
	post(http.StatusBadRequest, "dry_run=true&id=may", without)
	post(http.StatusBadRequest, "dry_run=true", withIDs)
	d.expectBalance(999)
}
