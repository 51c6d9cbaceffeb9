package e2e

import (
	"net/http"
	"path/filepath"
	"testing"

	"github.com/chromedp/chromedp"

	"noterelay.example/noterelay/internal/files"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestTheWalletPageShowsSignedNamesAndDecimals(t *testing.T) {
	n := newNetwork(t)
	network, file := filepath.Join(n.dir, "network.toml"), filepath.Join(n.home, "directory.json")
	directory := func(args ...string) result {
		return n.run(append([]string{"directory", "--network", network}, args...)...)
	}
	n.run("account", "card", "--role", "desk", "--name", "<b>Harbour</b>", "--key", n.desk(0), "--out", "harbour.card").exits(0)
	directory("draft", "--account", filepath.Join(n.dir, "treasury.toml"), "--asset", "USD=3", "--out", file, "harbour.card").exits(0)
	directory("sign", "--key", n.wallet, file).exits(2, "founded")
	directory("sign", "--key", n.desk(0), file).exits(0)
	directory("show", file).exits(1, "and has 1")

	n.receive(n.wallet, n.payWallet(0, 10_000))
	n.kill(0)
	settings := n.settings(0)
	settings.Directory = file
	try.OK(t, settings.Save(n.nodeConfig(0, 0)))
	n.run("node", "run", "--config", n.nodeConfig(0, 0)).exits(2, "and has 1")
	directory("sign", "--key", n.desk(1), file).exits(0)
	n.restart(0)

	b := n.openWalletPage()
	b.phone()
	b.opens("restore", n.token(), n.wallet)
	b.shows("#balances", "10.000 USD")
	b.enters("#pay", n.address(n.desk(1)), "1", "")
	b.shows("#review-who", "not in the treasury's directory")
	eval[chromedp.Void](b, `document.querySelector("#review").close()`)

	eventually(t, "the form is free again", func() bool { return eval[bool](b, `!document.querySelector("#payment fieldset").disabled`) })
	eval[chromedp.Void](b, `{ const menu = document.querySelector("#desks"); menu.selectedIndex = 1; menu.onchange() }`)
	b.fill("#amount", "1.25")
	b.screenshot("directory")
	b.click("#pay")
	b.shows("#review-who", "<b>Harbour</b>, a desk")
	b.shows("#review-units", "1250 of")
	b.click("#confirm")
	b.shows("#activity", "To <b>Harbour</b>")
	b.shows("#balances", "8.750 USD")
}

func TestAReplacedKeySignsNoDirectory(t *testing.T) {
	n := newNetwork(t)
	file := filepath.Join(n.home, "directory.json")
	sign := func(key string) {
		n.run("directory", "sign", "--network", filepath.Join(n.dir, "network.toml"), "--key", key, file).exits(0)
	}
	answers := func(what string, status int) {
		eventually(t, what, func() bool {
			answer, err := http.Get("http://" + n.settings(0).Web.Address + "/directory.json")
			return err == nil && answer.Body.Close() == nil && answer.StatusCode == status
		})
	}
	n.serveDirectory(0, "USD=2")
	n.client("directory", "show", file).exits(0)
	answers("the node serves the directory", http.StatusOK)

	n.client("desk", "recover", "--recovery", files.RecoveryBeside(n.desk(0)), "--out", "new.key").exits(0)
	sign(n.desk(0))
	n.client("directory", "show", file).exits(1, "replaced")
	answers("the node withdraws it", http.StatusNoContent)

	sign("new.key")
	n.client("directory", "show", file).exits(0)
	n.kill(0)
	n.restart(0)
	answers("it serves the one that the new key has signed", http.StatusOK)
}
