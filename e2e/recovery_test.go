package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"noterelay.example/noterelay/internal/files"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestARecoveryKeyIsNamedOnce(t *testing.T) {
	n := newNetwork(t)
	protect := func(key, file string) result { return n.client("desk", "protect", "--key", key, "--recovery", file) }
	protect(n.wallet, "wallet.recovery").exits(2, "only a desk")
	stolen := filepath.Join(t.TempDir(), "stolen.key")
	try.OK(t, os.WriteFile(stolen, try.Value(os.ReadFile(n.desk(0))), 0o600))
	protect(stolen, "thief.recovery").exits(3, "another recovery key")
	protect(n.desk(0), "0.recovery").exits(0)
	if _, err := os.Stat(files.RecoveryBeside(n.desk(0))); err == nil {
		t.Error("a copy of the recovery key stays beside the desk's key")
	}
	protect(n.desk(0), "0.recovery").exits(0)
	protect(n.desk(0), "second.recovery").exits(3, "another recovery key")
	protect(n.desk(1), "0.recovery").exits(2, "another desk")
	n.client("desk", "recover", "--recovery", n.desk(0), "--out", "new.key").exits(2, "is a secret key")
	n.client("desk", "recover", "--recovery", "0.recovery", "--out", "missing/new.key").exits(2, "--out")
	n.holds(n.desk(0), 0)
}

func TestAMessageThatWaitsThroughARecoveryIsShownWithNoSender(t *testing.T) {
	n := newNetwork(t)
	for _, to := range []string{n.wallet, n.desk(1)} {
		n.transfer("send", n.desk(0), to, 0, "--memo", "before")
	}
	n.client("desk", "recover", "--recovery", files.RecoveryBeside(n.desk(0)), "--out", "new.key").exits(0)
	for _, to := range []string{n.wallet, n.desk(1)} {
		for _, command := range []string{"inbox", "receive"} {
			shown := n.client(command, "--key", to).exits(0, "replaced its key").stdout
			if !strings.Contains(shown, `"before"`) || strings.Contains(shown, n.address(n.desk(0))) {
				t.Errorf("%s shows %s", command, shown)
			}
		}
	}
}
