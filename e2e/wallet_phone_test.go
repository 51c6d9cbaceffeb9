package e2e

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	cdppage "github.com/chromedp/cdproto/page"
	"github.com/chromedp/chromedp"

	"noterelay.example/noterelay/internal/files"
	"noterelay.example/noterelay/internal/testnet/try"
	"noterelay.example/noterelay/ts"
)

// proxies stand before the operators' web ports. Each buffers whole requests and answers.
type proxies struct {
	urls []string
	// Connections that began in an earlier era are silent, as after a phone's change of network.
	era     atomic.Int64
	standIn atomic.Bool                      // the first proxy answers by itself
	newer   atomic.Pointer[strings.Replacer] // turns the page's files into those of a later release
	code    atomic.Int64                     // requests for the page's files, but for its worker
}

type eraKey struct{}

// behindProxies returns a network whose wallet has 100.00 USD.
func behindProxies(t *testing.T) (*network, *proxies) {
	n, p := newNetwork(t), new(proxies)
	n.receive(n.wallet, n.payWallet(0, 10_000))
	n.kill(0, 1, 2, 3, 4)
	relay := n.library().Network()
	for operator := range relay.Operators {
		server := httptest.NewUnstartedServer(p.before(operator, n.settings(operator).Web.Address))
		server.Config.ConnContext = func(ctx context.Context, _ net.Conn) context.Context {
			return context.WithValue(ctx, eraKey{}, p.era.Load())
		}
		server.Start()
		t.Cleanup(func() { _ = server.Config.Close() })
		p.urls = append(p.urls, server.URL+"/wallet/")
		relay.Operators[operator].Web = []string{strings.Replace(server.URL, "http", "ws", 1) + "/relay"}
	}
	try.OK(t, files.WriteNetwork(filepath.Join(n.dir, "network.toml"), relay))
	n.restart(0, 1, 2, 3, 4)
	n.awaitVoters(0, 1, 2, 3, 4)
	return n, p
}

func (p *proxies) before(operator int, address string) http.HandlerFunc {
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: address})
	proxy.ErrorLog = log.New(io.Discard, "", 0)
	proxy.ModifyResponse = func(r *http.Response) error {
		body, err := io.ReadAll(r.Body)
		_ = r.Body.Close()
		if newer := p.newer.Load(); newer != nil && strings.HasPrefix(r.Request.URL.Path, "/wallet/") {
			body = []byte(newer.Replace(string(body)))
		}
		r.Body = io.NopCloser(bytes.NewReader(body))
		return err
	}
	return func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body) // if it breaks off, so does the node's answer
		r.Body = io.NopCloser(bytes.NewReader(body))
		if strings.HasPrefix(r.URL.Path, "/wallet/") && !strings.HasSuffix(r.URL.Path, "worker.js") {
			p.code.Add(1)
		}
		if p.newer.Load() != nil {
			r.Header.Del("Accept-Encoding")
			r.Header.Del("If-None-Match")
		}
		switch {
		case r.Context().Value(eraKey{}) != p.era.Load():
			<-r.Context().Done()
		case operator == 0 && p.standIn.Load():
			_, _ = io.WriteString(w, "<html>We will be back soon.</html>")
		default:
			proxy.ServeHTTP(w, r)
		}
	}
}

func (n *network) fundedAt(page string) *browser {
	n.Helper()
	b := phoneAt(n.T, page)
	b.opens("restore", n.token(), n.wallet)
	b.shows("#balances", "100.00 USD")
	b.shows("#activity", "+100.00 USD")
	return b
}

func TestThePagePaysThroughProxiesThatBufferAfterAChangeOfNetwork(t *testing.T) {
	n, p := behindProxies(t)
	b := n.fundedAt(p.urls[0])
	for amount := 1; amount <= 2; amount++ {
		b.shows("#majority", "5 of 5")
		b.enters("#pay", n.address(n.desk(0)), fmt.Sprint(amount), "")
		b.shows("#review", "USD")
		p.era.Add(1)
		b.click("#confirm")
		b.shows("#payment .notice", fmt.Sprintf("Saved: %d.00", amount))
	}
	n.holds(n.wallet, 9700)
}

func TestThePageOpensFromItsCopyWhateverAProxyAnswers(t *testing.T) {
	n, p := behindProxies(t)
	b := n.fundedAt(p.urls[0])
	eval[chromedp.Void](b, `navigator.serviceWorker.ready.then(() => {})`)
	fetched := p.code.Load()
	p.standIn.Store(true)
	for range 2 { // the first must not have spoilt the copy
		b.reloads()
		b.shows("#majority", "4 of 5")
		b.shows("#balances", "100.00 USD")
	}
	b.pays("#pay", n.address(n.desk(0)), "1", "", "Saved")
	equal(t, "files that were fetched again", p.code.Load()-fetched, 0)
}

func TestThePagesCopyGivesWayToANewRelease(t *testing.T) {
	_, p := behindProxies(t)
	b := phoneAt(t, p.urls[0])
	eval[chromedp.Void](b, `navigator.serviceWorker.ready.then(() => {})`)
	digest := func(page string) string {
		sum := sha256.Sum256([]byte(page))
		return base64.StdEncoding.EncodeToString(sum[:])
	}
	const before, after = "<span>wallet</span>", "<span>WALLET</span>"
	page := string(try.Value(ts.Wallet.ReadFile("wallet/index.html")))
	p.newer.Store(strings.NewReplacer(before, after, digest(page), digest(strings.Replace(page, before, after, 1))))
	b.open(p.urls[0])
	b.shows("h1", "WALLET")
	b.shows("#setup", "Open a wallet")
}

func TestAShopsLinkLeadsToTheWalletOnAnyOperatorsPage(t *testing.T) {
	n, p := behindProxies(t)
	b := n.fundedAt(p.urls[2])
	p.standIn.Store(true)
	var link string
	eventually(t, "the link passes over the first operator", func() bool {
		made := n.client("request", "--key", n.desk(1), "--amount", "300", "--asset", "USD", "--reference", "17")
		link = object[struct{ Link string }](made.exits(0)).Link
		return strings.HasPrefix(link, p.urls[1]+"#")
	})
	b.open(link)
	b.shows("#setup", "If your wallet is on another operator's page")
	b.click(fmt.Sprintf("#other-pages a[href^='%s']", p.urls[2]))
	b.shows("#choice", "Unlock")
	b.unlocks()
	b.shows("#review", "3.00 USD")
	b.click("#confirm")
	b.shows("#payment .notice", "Saved")
	n.holds(n.wallet, 9700)
}

func TestAnOldBrowserIsToldSoBeforeItMakesAWallet(t *testing.T) {
	n, b := walletPage(t)
	for _, lack := range []string{
		`SubtleCrypto.prototype.generateKey = () => Promise.reject(new DOMException("", "NotSupportedError"))`,
		`delete Array.prototype.toSorted`,
		`delete Navigator.prototype.locks`,
	} {
		tab := b.newTab()
		script := cdppage.AddScriptToEvaluateOnNewDocumentParams{Source: lack}
		try.Value(chromedp.Call(tab.ctx, cdppage.AddScriptToEvaluateOnNewDocument, script))
		tab.open(n.walletURL(0))
		tab.shows("#fatal", "This browser is too old")
		tab.hides("#setup")
	}
}

func TestThePageShowsAPaymentWithoutPolling(t *testing.T) {
	n, b := walletPage(t)
	n.payWallet(0, 10_000)
	eval[chromedp.Void](b, `{
		const start = setInterval;
		window.setInterval = (task, ms) => start(() => window.stopped || task(), ms);
	}`)
	b.taps(`(frame, { send }) => (window.stopped ||= tap.isWatch(frame), send())`)
	b.opens("restore", n.token(), n.wallet)
	eventually(t, "the page watches", func() bool { return eval[bool](b, `window.stopped === true`) })
	n.payWallet(0, 500)
	b.shows("#balances", "105.00 USD")
}

func TestWatchTellsOfEachPaymentOnceThroughALostOperator(t *testing.T) {
	n, b := walletPage(t)
	n.payWallet(0, 1)
	script[string](n, b, "watch", n.wallet, n.desk(0))
	told := func(amounts string) {
		t.Helper()
		eventually(t, "it has told of "+amounts, func() bool { return eval[string](b, "told.join()") == amounts })
	}
	told("1")
	n.payWallet(0, 2)
	told("1,2")
	last := eval[string](b, "lastVisited")
	for operator := range 5 {
		if strings.Contains(last, n.settings(operator).Web.Address) {
			n.kill(operator)
		}
	}
	n.payWallet(0, 3)
	told("1,2,3")
	equal(t, "its end", eval[string](b, "stopWatching()"), "ended")
}

func TestTheBrowserClientIsNotSentTheAdvicesThatItHasSeen(t *testing.T) {
	n, b := walletPage(t)
	for amount := range uint64(3) {
		n.fund(n.desk(0), 1+amount)
		n.credits(n.desk(0), n.wallet, 1+amount, "--memo", strings.Repeat(".", 500))
	}
	type look struct{ Balance, Largest int } // of the answers, in bytes
	first := script[look](n, b, "look", n.wallet, n.desk(0))
	equal(t, "a new store", first.Balance, 6)
	eventually(t, "the store has the advices", func() bool {
		again := script[look](n, b, "look", n.wallet, n.desk(0))
		equal(t, "the same store", again.Balance, 6)
		return again.Largest < first.Largest/2
	})
	n.client("receive", "--key", n.wallet).exits(0)
	n.payWallet(0, 4)
	equal(t, "after another device has collected", script[look](n, b, "look", n.wallet, n.desk(0)).Balance, 10)
}
