package deskd

import (
	"errors"
	"fmt"
	"reflect"
	"strings"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet/try"
)

func (w *world) batch(id string, amounts ...string) string {
	for i, amount := range amounts {
		amounts[i] = `{"to":"` + w.other.Address().String() + `","amount":"` + amount + `","asset":"USD"}`
	}
	return `{"id":"` + id + `","payments":[` + strings.Join(amounts, ",") + `]}`
}

func TestABatchAndItsLookupOutliveATakeover(t *testing.T) {
	w := newWorld(t)
	d := w.start()
	first := d.ask(200, "POST /v1/batches", w.batch("a/b c", "300", "200"))
	if len(first["note_ids"].([]any)) != 2 {
		t.Fatalf("got %v", first)
	}
	lone := d.ask(200, "POST /v1/payments", w.order("lone", "1"))
	d.ask(422, "POST /v1/batches", w.batch("too much", "300", "200"))
	if got := d.ask(200, "GET /v1/payments?id=too+much", ""); got["outcome"] != "refused" {
		t.Errorf("a refused batch is %v", got)
	}
	for _, body := range []string{w.batch("", "1"), w.batch("b"), w.batch("b", "1", "x"), w.order("b", "1"), `{"id":"b","payments":[` + w.order("c", "1") + `]}`} {
		d.ask(400, "POST /v1/batches", body)
	}
	for _, query := range []string{"", "?id=", "?id=a&id=b", "?id=a&more=1", "?id=%zz"} {
		d.ask(400, "GET /v1/payments"+query, "")
	}

	standby := w.start()
	for _, got := range []any{standby.ask(200, "GET /v1/payments?id=a%2Fb+c", ""), standby.ask(200, "POST /v1/batches", w.batch("a/b c", "300", "200"))} {
		if !reflect.DeepEqual(got, first) {
			t.Errorf("got %v, and at first %v", got, first)
		}
	}
	if got := standby.ask(200, "GET /v1/payments?id=lone", ""); got["note_id"] != lone["note_id"] {
		t.Errorf("got %v, and at first %v", got, lone)
	}
	standby.ask(409, "POST /v1/batches", w.batch("a/b c", "200", "300"))
	if got := standby.ask(404, "GET /v1/payments?id=b", ""); got["code"] != "unknown_id" {
		t.Errorf("an unused id got %v", got)
	}
	standby.expectBalance(499)
}

func TestARepeatedRefusalKeepsItsCodeAfterARestartAndOnAStandby(t *testing.T) {
	w := newWorld(t)
	first := t.TempDir()
	for _, folder := range []string{first, first, t.TempDir()} {
		cfg := w.config(folder)
		cfg.Limits = []client.Limit{{Asset: "USD", Payment: 10, Day: 1000}}
		d := w.run(cfg)
		for range 2 {
			for code, amount := range map[string]string{"overdraft": "1001", "over_limit": "11"} {
				if got := d.ask(422, "POST /v1/payments", w.order(code, amount)); got["code"] != code {
					t.Errorf("got %v, want the code %s", got, code)
				}
			}
		}
		for i := range 20 { // enough for a snapshot, from which a standby then learns of the refusals
			d.ask(200, "POST /v1/payments", w.order(fmt.Sprint("later-", i), "1"))
		}
		try.OK(t, errors.Join(d.Stop(t.Context()), d.ended()))
	}
}
