package e2e

import (
	"path/filepath"
	"strings"
	"testing"

	"noterelay.example/noterelay/internal/devnet"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestANodeThatServesAGatewayIsNotCalledSafeToSwitchOff(t *testing.T) {
	u := newUser(t)
	n := &network{user: u, dir: filepath.Join(u.home, "net")}
	n.up("--desks", "1", "--nodes-per-operator", "2", "--shards", "16")
	dir, free := filepath.Join(u.home, "gateway"), try.Value(devnet.FreeAddresses(t.Context(), 2))
	n.run("gateway", "new", "--config", n.nodeConfig(0, 1), "--dir", dir, "--address", free[0], "--admin", free[1]).exits(0)
	n.start("gateway", "run", "--config", filepath.Join(dir, "gateway.toml"))
	eventually(t, "the retiring node tells of the gateway", func() bool {
		said := n.run("node", "retire", "--config", n.nodeConfig(0, 1)).exits(0).stdout
		return strings.Contains(said, "serves a gateway") && !strings.Contains(said, "safe to switch off")
	})
}

func TestARetiringNodeWarnsOfAGatewayThatIsStopped(t *testing.T) {
	u := newUser(t)
	n := &network{user: u, dir: filepath.Join(u.home, "net")}
	n.up("--desks", "1", "--tellers", "0", "--operators", "3", "--nodes-per-operator", "2", "--shards", "16")
	free := try.Value(devnet.FreeAddresses(t.Context(), 1))
	n.run("gateway", "new", "--config", n.nodeConfig(0, 1), "--dir", filepath.Join(u.home, "gateway"), "--address", free[0]).exits(0)
	said := n.run("node", "retire", "--config", n.nodeConfig(0, 1)).exits(0).stdout
	if !strings.Contains(said, "a stopped gateway") || strings.Contains(said, "safe to switch off") {
		t.Errorf("it says %q", said)
	}
	said = n.run("node", "retire", "--json", "--config", n.nodeConfig(0, 1)).exits(0).stdout
	if !strings.Contains(said, `"may_serve_stopped_gateways":true`) {
		t.Errorf("with --json it says %q", said)
	}
}
