package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"noterelay.example/noterelay/internal/testnet/try"
)

func TestTheMoneyGuide(t *testing.T) {
	runGuide(t, "docs/money.md", `memo: "order 17"`, "70 USD  return of note", "USD  200")
}

func TestAWalletNeedsSomeoneToTrust(t *testing.T) {
	n := newNetwork(t)
	path := filepath.Join(n.dir, "network.toml")
	wages := n.payWallet(0, 5)
	try.OK(t, os.Rename(n.distrustful(), path))
	n.client("receive", "--key", n.wallet).exits(2, "network trust", "none was consumed")

	n.run("network", "trust", "--network", path, "--account", filepath.Join(n.dir, "treasury.toml")).exits(0)
	n.receive(n.wallet, wages)
	n.transfer("send", n.desk(0), n.wallet, 777, "--memo", "a prize")
	message := object[map[string]any](n.client("receive", "--key", n.wallet).exits(0, "credits nothing"))
	equal(t, "the message", [3]any{message["memo"], message["amount"], message["claimed_amount"]}, [3]any{"a prize", "0", "777"})
	equal(t, "balance", n.dollars(n.wallet), "5")
}

func TestASenderStaysListedUntilItIsRemoved(t *testing.T) {
	n := newNetwork(t)
	n.run("keygen", "--out", "bank.key").exits(0)
	desk, bank := n.desk(0), n.address("bank.key")
	secret := strings.Replace(readText(t, desk), "# credit-from: anyone\n", "", 1)
	expect := func(want string, flags ...string) {
		t.Helper()
		n.transfer("send", "bank.key", desk, 1)
		n.transfer("send", n.wallet, desk, 100)
		n.client("receive", append(flags, "--key", desk, "--state", t.TempDir())...).exits(0)
		equal(t, "balance", n.dollars(desk), want)
	}
	write := func(line string) { try.OK(t, os.WriteFile(desk, []byte(line+"\r\n"+secret), 0o600)) }

	expect("1", "--credit-from", bank)
	expect("2") // the key file still says anyone, as it did when the flag was given
	write("# the desk of the credit team")
	expect("3")
	write("#Credit From: " + n.address(n.wallet))
	expect("104") // the bank stays listed
	expect("204", "--stop-crediting", bank)
	expect("304")
	expect("405", "--credit-from", bank)
	n.client("receive", "--key", desk, "--credit-from", "none").exits(0, bank+" is no longer listed")
	expect("405")
	for _, slip := range []string{"# credt-from: " + bank, "# credit-from " + bank, "# credit-from:", "# credit-from: none " + bank, "## credit-from: anyone"} {
		write(slip)
		n.client("receive", "--key", desk).exits(2, "--key")
	}
}

func TestAssetsThatDifferInCaseAreNamed(t *testing.T) {
	n := newNetwork(t)
	n.fund(n.desk(0), 5)
	n.transfer("send", n.wallet, n.desk(0), 5, "--asset", "usd")
	n.client("receive", "--key", n.desk(0)).exits(0, `"USD" and "usd"`)
	n.client("balance", "--key", n.desk(0)).exits(0, `"USD" and "usd"`)
}
