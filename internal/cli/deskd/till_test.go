package deskd

import (
	"net/http"
	"strings"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestTheTillAnswersAsItsDescriptionSays(t *testing.T) {
	w := newWorld(t)
	d, ask := w.start(), `{"reference":"order 17","amount":"125","asset":"USD","expires_in":60,"page":"https://shop.example/wallet/"}`
	link := d.ask(http.StatusOK, "POST /v1/requests", ask)["link"].(string)
	if r := try.Value(client.ParseRequest(w.Network, link)); r.Amount != 125 || r.Shop != w.key.Address() || !strings.HasPrefix(link, "https://shop.example/wallet/#") {
		t.Errorf("%s says %+v", link, *r)
	}
	for good, bad := range map[string]string{"order 17": "order 17 ", "125": "0", "USD": "", "60": "7776001", "https": "javascript"} {
		d.ask(http.StatusBadRequest, "POST /v1/requests", strings.Replace(ask, good, bad, 1))
	}
	if sale := d.ask(http.StatusOK, "GET /v1/requests?reference=order+17", ""); sale["paid"] != false {
		t.Errorf("got %v", sale)
	}
	d.ask(http.StatusBadRequest, "GET /v1/requests", "")
	d.ask(http.StatusBadRequest, "POST /v1/refunds", `{"reference":"order 17"}`)
	d.ask(http.StatusNotFound, "POST /v1/refunds", `{"id":"back","reference":"order 17"}`)
	d.expectBalance(1000)
}

func TestOnlyAFieldThatIsLeftOutMeansItsDefault(t *testing.T) {
	w := newWorld(t)
	d, to := w.start(), w.other.Address().String()
	for _, c := range []struct{ route, body, says string }{
		{"POST /v1/refunds", `{"id":"back","reference":"order 17","amount":null}`, `"amount" is null`},
		{"POST /v1/requests", `{"reference":"order 17","amount":"5","asset":"USD","expires_in":null}`, `"expires_in" is null`},
		{"POST /v1/batches", `{"id":"a","payments":[{"to":"` + to + `","amount":"5","asset":"USD","memo":null}]}`, `"payments/0/memo" is null`},
		{"POST /v1/suspense", `{"id":"0123","to":"wallet","wallet":null}`, `"wallet" is null`},
		{"POST /v1/suspense", `{"id":"0123","to":"balance","amount":"0"}`, "above 0"},
	} {
		if said := d.ask(http.StatusBadRequest, c.route, c.body)["error"].(string); !strings.Contains(said, c.says) {
			t.Errorf("%s %s: %s", c.route, c.body, said)
		}
	}
	d.ask(http.StatusOK, "POST /v1/payments", w.order("null", "5"))
	d.expectBalance(995)
}
