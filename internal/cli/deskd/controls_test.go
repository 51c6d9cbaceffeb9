package deskd

import (
	"errors"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/cli/localapi"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestTheReadSecretOnlyReads(t *testing.T) {
	w := newWorld(t)
	cfg := w.config(t.TempDir())
	cfg.ReadSecretFile = cfg.SecretFile
	if err := Run(t.Context(), cfg); !errors.Is(err, client.ErrInvalid) {
		t.Fatalf("with one secret for both: %v", err)
	}
	cfg.ReadSecretFile = filepath.Join(t.TempDir(), "read")
	d := w.run(cfg)
	header := []string{"Authorization", "Bearer " + try.Value(localapi.LoadSecret(cfg.ReadSecretFile))}
	d.ask(http.StatusOK, "GET /v1/balances", "", header...)
	for route := range new(api).routes() {
		if !strings.HasPrefix(route, "GET ") {
			d.ask(http.StatusForbidden, route, w.order("theft", "1"), header...)
		}
	}
	d.expectBalance(1000)
	w.start().ask(http.StatusUnauthorized, "GET /v1/balances", "", "Authorization", "Bearer ") // at a desk that has none
}

func TestADesksDayOutlastsATakeover(t *testing.T) {
	w, now := newWorld(t), time.Now()
	start := func() *running {
		cfg := w.config(t.TempDir())
		cfg.Client = w.Client(client.Options{Timeout: time.Minute, Now: func() time.Time { return now }}) // no midnight comes
		t.Cleanup(cfg.Client.Close)
		cfg.Limits = []client.Limit{{Asset: "USD", Payment: 100, Day: 150}}
		return w.run(cfg)
	}
	d, to := start(), w.other.Address().String()
	refuses := func(route, body string, headers ...string) {
		t.Helper()
		if got := d.ask(http.StatusUnprocessableEntity, route, body, headers...); got["code"] != "over_limit" {
			t.Errorf("%s: %v", body, got)
		}
	}
	refuses("POST /v1/payments", w.order("large", "101"))
	d.ask(http.StatusOK, "POST /v1/payments", w.order("first", "100"))
	d = start()
	d.ask(http.StatusOK, "POST /v1/payments", w.order("first", "100")) // a repeat does not count
	leg := `{"to":"` + to + `","amount":"30","asset":"USD"}`
	refuses("POST /v1/batches", `{"id":"two","payments":[`+leg+","+leg+"]}")
	refuses("POST /v1/payouts", "id,to,amount,asset\nrest,"+to+",30,USD\nmore,"+to+",30,USD", "Content-Type", "text/csv")
	d.ask(http.StatusOK, "POST /v1/payments", w.order("rest", "50"))
	refuses("POST /v1/payments", w.order("last", "1"))
	d.expectBalance(850)
}
