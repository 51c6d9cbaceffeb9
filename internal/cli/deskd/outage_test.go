package deskd

import (
	"testing"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/cli/command"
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
