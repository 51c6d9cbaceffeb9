package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"noterelay.example/noterelay/internal/testnet/try"
)

// elsewhere returns the same network as seen by a user with other folders.
func (n *network) elsewhere(name string) *network {
	u, other := *n.user, *n
	u.env = append(slices.Clone(u.env), "XDG_STATE_HOME="+filepath.Join(n.home, name))
	other.user = &u
	return &other
}

func TestACommandElsewhereStopsARunningDeskOnlyIfTold(t *testing.T) {
	n := newNetwork(t)
	key, laptop := n.desk(0), n.elsewhere("laptop")
	n.fund(key, 100)
	desk := n.startDesk(key)
	laptop.startTransfer("pay", key, n.wallet, 1).wait().exits(2, "--take-over")
	laptop.startTransfer("pay", key, n.wallet, 1, "--id", "a").wait().exits(2, "--take-over")
	laptop.client("receive", "--key", key).exits(2, "--take-over")
	n.transfer("pay", key, n.wallet, 1)
	n.sub("desk", "stop", "--key", key).exits(0)
	desk.wait().exits(0)
	laptop.transfer("pay", key, n.wallet, 1, "--id", "a")

	desk = n.startDesk(key)
	laptop.transfer("pay", key, n.wallet, 1, "--take-over")
	desk.wait().exits(1, "newer writer")
	laptop.client("receive", "--key", key).exits(0)
	n.holds(key, 97)
}

func TestAnAuditWithANewFolderStillSeesARollback(t *testing.T) {
	n := newNetwork(t)
	nodes := filepath.Join(n.dir, "operators")
	n.down()
	try.OK(t, os.CopyFS(filepath.Join(n.home, "backup"), os.DirFS(nodes)))
	n.up()
	n.fund(n.desk(0), 5)
	n.settle()
	n.sub("save", "root", "--account", "net/treasury.toml", "--key", n.desk(0), "--out", "kept.root").exits(0)

	// A copy in another place is a network that was restored from the backup.
	n.down()
	try.OK(t, os.RemoveAll(nodes))
	n.dir = filepath.Join(n.home, "restored")
	try.OK(t, os.Rename(filepath.Join(n.home, "net"), n.dir))
	try.OK(t, os.Rename(filepath.Join(n.home, "backup"), filepath.Join(n.dir, "operators")))
	n.up()
	n.account("audit", "--state", "new").exits(1, "audit failed")
	laptop := n.elsewhere("laptop")
	laptop.account("audit", "--since", "kept.root").exits(1, "audit failed")
	laptop.account("audit").exits(0, "cannot show a rollback")
}

func TestDisclosuresVerifyTogetherOnlyAgainstOneRoot(t *testing.T) {
	n := newNetwork(t)
	disclose := func(desk int, out string) string {
		n.settle()
		n.client("disclose", "--account", "net/treasury.toml", "--key", n.desk(desk), "--out", out).exits(0)
		return out
	}
	n.fund(n.desk(0), 900)
	before := disclose(0, "before")
	n.receive(n.desk(1), n.transfer("pay", n.desk(0), n.desk(1), 900))
	payer, payee := disclose(0, "payer"), disclose(1, "payee")
	n.client("verify", before, payee).exits(1, "another root")
	n.client("verify", payer, payee).exits(0)
	n.client("verify", before, payer).exits(1, "disclosed twice")

	stranger := n.newDesk("stranger")
	n.sub("account", "found", "--name", "treasury", "--out", "own.toml", "stranger.card").exits(0)
	n.sub("account", "join", "--account", "own.toml", "--key", stranger).exits(0)
	n.client("audit", "--account", "own.toml", "--key", stranger).exits(0) // which waits for the first root
	n.client("disclose", "--account", "own.toml", "--key", stranger, "--out", "boast").exits(0)
	n.client("verify", "boast").exits(1, "does not trust")
	n.client("verify", "--account", "own.toml", "boast").exits(0)
}

func TestAKeyRestoredFromItsLineIsStillADesksAndPrivate(t *testing.T) {
	n := newNetwork(t)
	text, restored := readText(t, filepath.Join(n.home, n.newDesk("fx"))), filepath.Join(n.home, "restored.key")
	try.OK(t, os.WriteFile(restored, []byte(text[strings.Index(text, "nrsecret1."):]), 0o600))
	try.OK(t, os.Chmod(restored, 0o644))
	n.client("receive", "--key", restored, "--credit-from", "anyone").exits(2, "account join", "only its owner")
	info, err := os.Stat(restored)
	try.OK(t, err)
	equal(t, "mode", info.Mode().Perm(), 0o600)
}
