package e2e

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/chromedp/cdproto/security"
	"github.com/chromedp/chromedp"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet/try"
)

// record has the page keep every text that an element shows from now on, and returns what reads them.
func (b *browser) record(selector string) func() []string {
	eval[chromedp.Void](b, fmt.Sprintf(`{
		const element = document.querySelector(%q);
		window.shown = [];
		new MutationObserver(() => shown.push(element.textContent)).observe(element, { childList: true });
	}`, selector))
	return func() []string { return eval[[]string](b, "shown") }
}

func TestLivePageNeverSaysThatWritesGoOnWithThreeFrozen(t *testing.T) {
	n := newNetwork(t)
	n.settle()
	b := phoneAt(t, n.liveLink())
	b.shows("#verdict.good", "5 of 5")
	verdicts := b.record("#verdict")
	n.signal(syscall.SIGSTOP, 2, 3, 4)
	b.shows("#verdict.bad", "No majority")
	for _, verdict := range verdicts() {
		equal(t, verdict, strings.Contains(verdict, "writes go on"), false)
	}
}

func TestLivePageGivesNoRateThatADeadOperatorTookWithIt(t *testing.T) {
	n := newNetwork(t)
	b := phoneAt(t, "http://"+n.settings(0).Web.Address+"/#token="+n.token())
	b.shows("#verdict.good", "5 of 5")
	rates := b.record("#notes")
	n.kill(4)
	b.shows("#verdict", "4 of 5")
	equal(t, "a sample has no rate", slices.Contains(rates(), "–"), true)
	b.shows("#notes", "0")
}

func TestLivePageOverHTTPSFindsThatTheNodeBehindItsProxyIsDead(t *testing.T) {
	n := newNetwork(t)
	n.settle()
	link := try.Value(url.Parse(n.liveLink()))
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: link.Host})
	proxy.ErrorHandler = func(w http.ResponseWriter, r *http.Request, _ error) {
		if r.URL.Path == "/network.json" { // as from a cache, so that the figures are what fails
			httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: n.settings(1).Web.Address}).ServeHTTP(w, r)
			return
		}
		w.WriteHeader(http.StatusBadGateway)
		_, _ = w.Write([]byte("<html><body>502 Bad Gateway</body></html>"))
	}
	front := httptest.NewTLSServer(proxy)
	t.Cleanup(front.Close)

	b := newBrowser(t)
	cdpDo(b, security.SetIgnoreCertificateErrors, security.SetIgnoreCertificateErrorsParams{Ignore: true}) // it is the test's own
	b.open(front.URL + "/#" + link.Fragment)
	b.shows("#account", "3 desks")
	n.kill(0)
	b.shows("#trouble", "does not answer")
	equal(t, "the proxy's page is shown", strings.Contains(b.text("#trouble"), "html"), false)
	n.restart(0)
	b.hides("#trouble")
	n.kill(0)
	b.click(fmt.Sprintf(`#trouble a[href*=%q]`, n.settings(1).Web.Address))
	b.shows("#source", "operator-1")
	b.shows("#account", "3 desks")
}

func TestALiveLinkAcrossAHandover(t *testing.T) {
	n := newNetwork(t)
	n.settle()
	lapsing := filepath.Join(n.home, "viewer")
	n.run("token", "issue", "--config", n.nodeConfig(4, 0), "--out", lapsing).exits(0)
	lasts, ends := phoneAt(t, n.liveLink()), phoneAt(t, n.liveLink("--token", lapsing))
	lasts.shows("#account", "3 desks")
	ends.shows("#account", "3 desks")

	n.propose("fjord", "4").complete()
	ends.shows("#trouble", "key that was replaced")
	equal(t, "what the ended link shows", ends.text("main"), "")
	lasts.shows("#operators", "fjord")
	lasts.shows("#verdict.good", "5 of 5")

	n.kill(0)
	lasts.shows("#trouble", "fjord")
	equal(t, "links to the old holder", lasts.count(fmt.Sprintf(`#trouble a[href*=%q]`, n.settings(4).Web.Address)), 0)
}

// found makes an account of new desks, each with the key file of its name, and returns its file.
func (n *network) found(name string, joined []string, absent ...string) string {
	n.Helper()
	args := []string{"--name", name, "--out", name + ".toml", "audit.card"}
	n.run("account", "card", "--role", "auditor", "--name", "audit", "--key", filepath.Join(n.dir, "auditor.key"), "--out", "audit.card").exits(0)
	for _, desk := range append(joined, absent...) {
		n.run("account", "card", "--role", "desk", "--name", desk, "--key", n.newWallet(desk+".key"), "--out", desk+".card").exits(0)
		args = append(args, desk+".card")
	}
	id := object[struct{ ID string }](n.sub("account", "found", args...).exits(0)).ID
	for _, desk := range joined {
		n.sub("account", "join", "--account", name+".toml", "--key", desk+".key", "--expect", id).exits(0)
	}
	return filepath.Join(n.home, name+".toml")
}

func TestALinkFromAnOutageShowsAnAccountThatFewDesksHaveJoined(t *testing.T) {
	n := newNetwork(t)
	file := n.found("young", nil, "a", "b", "c")
	account := try.Value(client.LoadAccount(file))
	for _, key := range []string{"a.key", "b.key", "c.key"} {
		if n.address(key) == account.Partitions[2].String() {
			n.sub("account", "join", "--account", file, "--key", key, "--expect", account.ID(n.library().Network()).String(), "--via", "0").exits(0)
		}
	}
	n.kill(2, 3, 4)
	link := n.liveLink("--account", file, "--timeout", "2s", "--via", "0")
	n.restart(2, 3, 4)
	phoneAt(t, link).shows("#account", "1 desks under one root, and 2 yet to join")
}

func TestLiveGivesNoLinkToAKeyThatMayNotReadTheRoot(t *testing.T) {
	n := newNetwork(t)
	n.settle()
	auditor := filepath.Join(n.dir, "auditor.key")
	old := filepath.Join(n.home, "old.toml")
	try.OK(t, os.WriteFile(old, []byte(readText(t, filepath.Join(n.dir, "treasury.toml"))), 0o600))
	n.member(n.desk(0), "propose", "--remove", n.address(auditor), "--threshold", "2", "--out", "change").exits(0)
	for desk := range 3 {
		n.member(n.desk(desk), "sign", "--change", "change", "--out", fmt.Sprint("signed", desk)).exits(0)
	}
	n.member(n.desk(0), "apply", "--change", "change", "signed0", "signed1", "signed2").exits(0)
	n.client("live", "--account", old, "--key", auditor).exits(1, "could not show the root")
}
