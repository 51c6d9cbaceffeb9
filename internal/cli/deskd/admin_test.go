package deskd

import (
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"syscall"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/devnet"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestTheAdminPortShowsHealthAndMetricsAndPaysNothing(t *testing.T) {
	w := newWorld(t)
	cfg := w.config(t.TempDir())
	cfg.Admin, cfg.TokenExpires = try.Value(devnet.FreeAddresses(t.Context(), 1))[0], 1234
	secret := ""
	ask := func(route string) (int, string) {
		method, path, _ := strings.Cut(route, " ")
		request := try.Value(http.NewRequest(method, "http://"+cfg.Admin+path, strings.NewReader(w.order("a", "1"))))
		request.Host, request.Close = "192.0.2.7:7502", true // the name under which another machine would know it
		request.Header.Set("Authorization", "Bearer "+secret)
		response := try.Value(http.DefaultClient.Do(request))
		defer func() { _ = response.Body.Close() }()
		return response.StatusCode, string(try.Value(io.ReadAll(response.Body)))
	}
	starting, policy := 0, cfg.Writer.Credit
	cfg.Writer.Credit = nil
	cfg.Writer.ChoosePolicy = func(*client.Policy) *client.Policy {
		starting, _ = ask("GET /metrics")
		return policy
	}
	w.run(cfg)
	if starting != http.StatusServiceUnavailable {
		t.Errorf("a desk that starts answers %d", starting)
	}
	cfg.Writer.ChoosePolicy, cfg.Writer.Credit = nil, policy
	d := w.run(cfg) // which takes the port over
	if status, text := ask("GET /metrics"); status != http.StatusOK || !strings.Contains(text, "\nnoterelay_desk_token_expiry_timestamp_seconds 1234\n") {
		t.Errorf("/metrics: %d %s", status, text)
	}
	if status, _ := ask("GET /healthz"); status != http.StatusNoContent {
		t.Errorf("/healthz: %d", status)
	}
	secret = d.Secret
	for route := range new(api).routes() {
		if status, _ := ask(route); (status == http.StatusNotFound) == (route == "GET /healthz" || route == "GET /metrics") {
			t.Errorf("%s: %d", route, status)
		}
	}

	taken := try.Value(net.Listen("tcp", "127.0.0.1:0"))
	defer func() { _ = taken.Close() }()
	standby := w.config(t.TempDir())
	standby.Admin = taken.Addr().String()
	if err := Run(t.Context(), standby); !errors.Is(err, syscall.EADDRINUSE) || errors.Is(err, client.ErrInvalid) {
		t.Errorf("a taken port: %v", err)
	}
	standby.Admin = "7502"
	if err := Run(t.Context(), standby); !errors.Is(err, client.ErrInvalid) {
		t.Errorf("a mistyped address: %v", err)
	}
	d.ask(200, "POST /v1/payments", w.order("b", "5")) // neither standby has fenced it
	d.expectBalance(995)
}

func TestADeskThatCannotHaveItsPortsLeavesTheRunningOneAlone(t *testing.T) {
	w := newWorld(t)
	ports := try.Value(devnet.FreeAddresses(t.Context(), 2))
	cfg := w.config(t.TempDir())
	cfg.Listen, cfg.Admin = ports[0], ports[1]
	w.run(cfg)
	d := w.run(cfg) // the ports of the desk that it relieves are as good as free
	taken := try.Value(net.Listen("tcp", "127.0.0.1:0"))
	defer func() { _ = taken.Close() }()
	for _, wanted := range [][2]string{{taken.Addr().String(), ports[1]}, {ports[0], taken.Addr().String()}} {
		cfg.Listen, cfg.Admin = wanted[0], wanted[1]
		if err := Run(t.Context(), cfg); !errors.Is(err, syscall.EADDRINUSE) {
			t.Errorf("a taken port: %v", err)
		}
		d.expectBalance(1000)
	}
}
