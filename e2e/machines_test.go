package e2e

import (
	"fmt"
	"net"
	"path/filepath"
	"strings"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/devnet"
	"noterelay.example/noterelay/internal/testnet/try"
)

// The units leave a service stopped after status 2, so that is only for what no retry can mend.
func TestATakenPortIsWorthARestartAndAMistypedOneIsNot(t *testing.T) {
	n := newNetwork(t)
	n.fund(n.desk(0), 5)
	n.run("keygen", "--out", "issuer.key").exits(0)
	n.run("token", "delegate", "--config", n.nodeConfig(0, 0), "--issuer", n.address("issuer.key"), "--out", "delegation").exits(0)
	taken := try.Value(net.Listen("tcp", "127.0.0.1:0"))
	defer func() { _ = taken.Close() }()
	for address, status := range map[string]int{taken.Addr().String(): 1, "127.0.0.1:75000": 2, "127.0.0.1": 2} {
		n.sub("desk", "run", "--key", n.desk(0), "--listen", address).exits(status, address)
		n.run("token", "serve", "--network", n.networkFile(), "--key", "issuer.key", "--delegation", "delegation", "--secret", "secret",
			"--listen", address).exits(status, address)
	}
}

func TestADesksAdminPortTellsWhenItsTokenExpires(t *testing.T) {
	n := newNetwork(t)
	n.fund(n.desk(0), 5)
	token, admin := filepath.Join(n.home, "brief.token"), try.Value(devnet.FreeAddresses(t.Context(), 1))[0]
	n.run("token", "issue", "--config", n.nodeConfig(0, 0), "--for", "1h", "--out", token).exits(0)
	n.startDesk(n.desk(0), "--token", token, "--admin", admin)
	line := fmt.Sprintf("\nnoterelay_desk_token_expiry_timestamp_seconds %g\n", float64(try.Value(client.LoadToken(token)).Expires))
	if _, metrics := request(t, "GET", "http://"+admin+"/metrics"); !strings.Contains(metrics, line) {
		t.Errorf("wanted %q in %s", line, metrics)
	}
}
