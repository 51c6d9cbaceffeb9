package e2e

import (
	"bytes"
	"os"
	"testing"

	"noterelay.example/noterelay/internal/testnet/try"
)

func TestAWalletThatHasPaidCannotJoinAndKeepsItsMoney(t *testing.T) {
	n := newNetwork(t)
	n.fund(n.desk(0), 100)
	n.transfer("pay", n.desk(0), n.wallet, 30)
	n.awaitBalance(n.wallet, 30)
	n.transfer("pay", n.wallet, n.desk(1), 10)
	n.run("account", "card", "--role", "desk", "--name", "late", "--key", n.wallet, "--out", "late.card").exits(0)
	n.sub("account", "found", "--name", "other", "--out", "other.toml", "late.card").exits(0)
	n.sub("account", "join", "--account", "other.toml", "--key", n.wallet).exits(3, "'.desk'")

	try.OK(t, os.WriteFile(n.wallet, bytes.ReplaceAll(try.Value(os.ReadFile(n.wallet)), []byte(".desk"), nil), 0o600))
	n.transfer("pay", n.wallet, n.desk(1), 20)
}
