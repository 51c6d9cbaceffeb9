package cluster

import (
	"log/slog"
	"net"
	"strings"
	"testing"
)

func TestAMachinesNameOnLoopbackIsReplacedOrReported(t *testing.T) {
	var log strings.Builder
	c := Config{Advertise: "one.acme.example:7400", Log: slog.New(slog.NewTextHandler(&log, nil))}
	if got := c.offLoopback(net.IPv4(127, 0, 1, 1)); got.IsLoopback() != strings.Contains(log.String(), "127.0.1.1") {
		t.Errorf("it gossips at %v, and logs %q", got, log.String())
	}
	c.Advertise = "localhost:7400"
	if got := c.offLoopback(net.IPv4(127, 0, 0, 1)); !got.IsLoopback() {
		t.Errorf("a node that is meant to be on loopback gossips at %v", got)
	}
}

func TestNoAddressIsGuessedAmongSeveral(t *testing.T) {
	for addresses, want := range map[string]string{"127.0.0.1 192.0.2.1 fe80::1 2001:db8::1": "192.0.2.1", "192.0.2.1 192.0.2.2": "<nil>", "127.0.0.1": "<nil>"} {
		var all []net.Addr
		for address := range strings.FieldsSeq(addresses) {
			all = append(all, &net.IPNet{IP: net.ParseIP(address)})
		}
		if got := onlyAddress(all, net.IPv4(127, 0, 1, 1)); got.String() != want {
			t.Errorf("of %s it takes %v", addresses, got)
		}
	}
}
