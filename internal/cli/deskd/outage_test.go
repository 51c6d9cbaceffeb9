package deskd

import (
	"net/http/httptest"
	"testing"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/cli/command"
	"noterelay.example/noterelay/internal/node/web"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestAnOutageIsNeitherAFaultOfTheDeskNorAnUnpaidSale(t *testing.T) {
	w := newWorld(t)
	config := w.config(t.TempDir())
	config.Client = w.Client(client.Options{Timeout: 5 * time.Second})
	t.Cleanup(config.Client.Close)
	d := w.run(config)
	w.Stop(0, 1, 2)
	if code := d.ask(503, "GET /v1/requests?reference=order-1", "")["code"]; code != "cut_off" {
		t.Errorf("the code is %v", code)
	}
	if _, err := d.Sale(t.Context(), "order-1"); !command.SaysRefused(err) {
		t.Errorf("the command would not exit with 3 for %v", err)
	}
}

func TestADeskThatStopsOrIsFencedIsAnOutageToReaders(t *testing.T) {
	w := newWorld(t)
	for how, end := range map[string]func(*client.Writer){
		"closed": func(writer *client.Writer) { try.OK(t, writer.Close()) },
		"fenced": func(*client.Writer) { w.start() },
	} {
		writer := try.Value(w.client.OpenWriter(t.Context(), w.key, w.config(t.TempDir()).Writer))
		t.Cleanup(func() { _ = writer.Close() })
		try.OK(t, writer.Claim(t.Context()))
		a := &api{writer: writer, till: LocalTill{writer, w.Network, new(web.WalletPages)}, secret: "secret"}
		a.monitor = newMonitor(a, Config{}.TokenExpires)
		server := httptest.NewServer(a.handler())
		t.Cleanup(server.Close)
		d := &running{Remote: &Remote{notice: notice{Endpoint: Endpoint{URL: server.URL}, Secret: a.secret, Timeout: time.Minute}}, w: w}
		end(writer)

		if _, err := d.Sale(t.Context(), "lamp"); !command.SaysRefused(err) {
			t.Errorf("%s: sale would not exit with 3 for %v", how, err)
		}
		if result, _ := d.Pay(t.Context(), "a", usd(w.other, 1)); result.Outcome != client.InDoubt {
			t.Errorf("%s: a payment is %v", how, result.Outcome)
		}
		if result, _ := d.Refund(t.Context(), Refund{ID: "b", Reference: "lamp"}); result.Outcome != client.InDoubt {
			t.Errorf("%s: a refund is %v", how, result.Outcome)
		}
		d.ask(503, "POST /v1/requests", `{"reference":"lamp","amount":"1","asset":"USD"}`)
		if how == "closed" {
			d.ask(503, "GET /v1/balances", "")
			d.ask(503, "GET /v1/desk", "")
		}
	}
}
