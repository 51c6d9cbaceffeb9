package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/chromedp/cdproto/cdp"
	cdpnetwork "github.com/chromedp/cdproto/network"
	cdppage "github.com/chromedp/cdproto/page"
	"github.com/chromedp/cdproto/security"
	"github.com/chromedp/chromedp"

	"noterelay.example/noterelay/internal/files"
	"noterelay.example/noterelay/internal/testnet/try"
)

func (n *network) walletURL(operator int) string {
	return "http://" + n.settings(operator).Web.Address + "/wallet/"
}

// restoredAt opens a key on an operator's page, in a new browser.
func (n *network) restoredAt(operator int, key string) *browser {
	n.Helper()
	b := phoneAt(n.T, n.walletURL(operator))
	b.opens("restore", n.token(), key)
	return b
}

// secondTab unlocks the same wallet in another tab.
func (b *browser) secondTab() *browser {
	b.Helper()
	tab := b.newTab()
	tab.open(eval[string](b, "location.href"))
	tab.opens(b.text("#address"), "", "")
	tab.shows("#balances", b.text("#balances"))
	return tab
}

// cdpDo gives the tab a command of Chromium's own protocol.
func cdpDo[P any](b *browser, command cdp.Command[P, cdp.Empty], params P) {
	b.Helper()
	_, err := chromedp.Call(b.ctx, command, params)
	try.OK(b.T, err)
}

func (b *browser) toFront() {
	b.Helper()
	cdpDo(b, cdppage.BringToFront, cdp.Empty{})
}

// taps has a function carry the page's visits, as testdata/tap.js describes, until the page is reloaded.
func (b *browser) taps(carrier string) {
	b.Helper()
	eval[chromedp.Void](b, readText(b.T, "testdata/tap.js")+"\nvoid (tap.visit = "+carrier+")")
}

// losesWrites drops the page's writes, until it is reloaded.
func (b *browser) losesWrites() {
	b.Helper()
	b.taps(`(frame, { send, lost }) => tap.isWrite(frame) ? (window.lost = true, lost()) : send()`)
}

// mayHaveLeft tells whether the page has stored a new payment as one that may have left.
const mayHaveLeft = `import("/wallet/noterelay.js").then(async (relay) => (await (await relay.browserStore()).list("")).some((letter) =>
	letter?.sent?.outcome === "in_doubt" && !letter.concealed && !localStorage.getItem("answer/" + letter.sent.id)))`

// awaitLoss waits until a payment is lost. The first write that is lost may be another, such as an inquiry.
func (b *browser) awaitLoss() {
	b.Helper()
	eventually(b.T, "a payment is lost", func() bool { return eval[bool](b, `"lost" in window && `+mayHaveLeft) })
}

func TestTwoTabsDoNotPayOneInvoiceTwiceUnasked(t *testing.T) {
	n, b := fundedPage(t)
	desk := n.address(n.desk(0))
	tab := b.secondTab()
	for _, button := range []string{"#pay", "#send"} {
		tab.toFront()
		tab.enters(button, desk, "12.50", "Invoice 7")
		tab.shows("#review", "12.50 USD")
		equal(t, "the first warning", tab.text("#review-warning"), "")
		b.toFront()
		b.pays(button, desk, "12.50", "Invoice 7", "Saved")
		tab.toFront()
		tab.click("#confirm")
		tab.shows("#review-warning", "You already")
		tab.click("#back")
	}
	n.holds(n.wallet, 8750)

	// Once asked, the user may pay it again.
	tab.pays("#pay", desk, "12.50", "Invoice 7", "Saved")
	n.holds(n.wallet, 7500)
}

func TestTwoOperatorsPagesDoNotPayOneInvoiceTwiceUnasked(t *testing.T) {
	n, b := fundedPage(t)
	desk := n.address(n.desk(0))
	other := n.restoredAt(4, n.wallet)
	other.shows("#balances", "100.00 USD")

	// The second page cannot have heard of the first one's payment, since a hidden page reads nothing.
	other.enters("#pay", desk, "12.50", "Invoice 7")
	eval[chromedp.Void](other, `void Object.defineProperty(document, "hidden", { value: true, configurable: true })`)
	b.pays("#pay", desk, "12.50", "Invoice 7", "Saved")
	other.click("#confirm")
	other.shows("#review-warning", "from another page or device")
	other.click("#back")
	n.holds(n.wallet, 8750)

	// A payment of another amount is no cause for a question.
	other.enters("#pay", desk, "1", "")
	b.pays("#pay", desk, "2.50", "", "Saved")
	other.click("#confirm")
	other.shows("#payment .notice", "Saved")
	equal(t, "its entries", strings.Count(other.text("#activity .sum"), "−1.00 USD"), 1)
	n.holds(n.wallet, 8400)
}

func TestAPaymentInDoubtIsNotRepeatedAfterAnotherPageHasPaid(t *testing.T) {
	n, b := fundedPage(t)
	desk := n.address(n.desk(0))
	b.losesWrites()
	b.enters("#pay", desk, "40", "Order 19")
	b.click("#confirm")
	b.awaitLoss()
	b.open("http://" + n.settings(0).Web.Address + "/network.json")

	other := n.restoredAt(4, n.wallet)
	other.shows("#balances", "100.00 USD")
	other.pays("#pay", desk, "40", "Order 19", "Saved")

	b.open(n.walletURL(0))
	b.unlocks()
	b.shows("#question", "Do you still want to pay it?")
	b.shows("#activity", "Not paid")
	b.shows("#activity", "−40.00 USD")
	b.screenshot("question")
	b.click("#question-yes")
	b.shows("#review-warning", "from another page or device")
	b.shows("#review-memo", "Order 19")
	b.click("#back")
	b.hides("#question")
	n.holds(n.wallet, 6000)
}

func TestADirectNoteInDoubtIsRepeatedAfterAReloadOnlyIfAsked(t *testing.T) {
	n, b := fundedPage(t)
	for _, answer := range []string{"#question-no", "#question-yes"} {
		b.losesWrites()
		b.enters("#send", n.address(n.desk(1)), "40", answer+strings.Repeat(".", 500))
		b.click("#confirm")
		b.awaitLoss()
		b.reloads()
		b.shows("#question", "may or may not have been sent")
		equal(t, "notes before the answer", len(n.inbox(n.desk(1))), 0)
		b.click(answer)
	}
	b.shows("#activity", "Waiting for the recipient")
	b.shows("#activity", "In doubt")
	arrived := n.inbox(n.desk(1))
	equal(t, "only the note that was finished arrives", len(arrived) == 1 && strings.HasPrefix(arrived[0].Memo, "#question-yes"), true)
}

func TestADirectNoteIsNotTakenForAPayment(t *testing.T) {
	n, b := fundedPage(t)
	friend := n.newWallet("friend.key")
	b.pays("#send", n.address(friend), "5", "", "Your balance is unchanged")
	b.shows("#activity", "Waiting for the recipient")
	n.client("receive", "--key", friend).exits(0)
	b.enters("#pay", n.address(friend), "5", "")
	b.shows("#review", "5.00 USD")
	equal(t, "the warning", b.text("#review-warning"), "")
}

func TestADesksKeyShowsNoClaimAsMoney(t *testing.T) {
	n := newNetwork(t)
	n.transfer("send", n.wallet, n.desk(0), 100_000)
	b := n.restoredAt(0, n.desk(0))
	b.shows("#inbox", "It claims 1,000.00 USD")
	equal(t, "it looks like money", strings.Contains(b.text("#waiting, #inbox"), "+"), false)
	equal(t, "the button that collects", b.text("#collect"), "")
}

func TestEveryOperatorsPageWritesAnAmountAlike(t *testing.T) {
	n := newNetwork(t)
	n.receive(n.desk(0), n.transfer("send", n.wallet, n.desk(0), 1250, "--asset", "GOLD"))
	n.credits(n.desk(0), n.wallet, 1250, "--asset", "GOLD")
	b := n.restoredAt(4, n.wallet)
	b.shows("#balances", "1,250 smallest units of GOLD")
	n.serveDirectory(0, "GOLD=3")
	b.reloads()
	b.shows("#balances", "1.250 GOLD")

	n.kill(0)
	b.reloads()
	b.shows("#balances", "1,250 smallest units of GOLD")
	n.restart(0)
	b.shows("#balances", "1.250 GOLD")
}

func TestLockLocksEveryTab(t *testing.T) {
	_, b := fundedPage(t)
	tab := b.secondTab()
	tab.click("#backup summary")
	tab.click("#lock")
	for _, locked := range []*browser{tab, b} {
		locked.shows("#setup", "Passphrase")
		equal(t, "the tab has the key", eval[bool](locked, `sessionStorage.getItem("key") !== null`), false)
	}
}

func TestASavedKeyBringsBackTheTokenAndTheHistory(t *testing.T) {
	n, b := walletPage(t)
	b.opens("new", n.token(), "")
	b.shows("#reminder", "with no passphrase")
	key := b.download("#reminder button")
	try.OK(t, os.Chmod(key, 0o600))
	equal(t, "the file warns", strings.HasPrefix(readText(t, key), "# This file is not encrypted."), true)
	n.fund(n.desk(0), 5000)
	n.transfer("pay", n.desk(0), key, 5000, "--memo", "Wages")
	b.shows("#balances", "50.00 USD")
	b.pays("#pay", n.address(n.desk(0)), "12.50", "Order 17", "Saved")
	n.client("receive", "--key", key).exits(0) // so these two are in the chain, and the next in the mailbox
	b.pays("#pay", n.address(n.desk(1)), "2", "Order 18", "Saved")
	b.shows("#activity .state", "Arrived\nArrived\nReceived")
	equal(t, "rows", b.count("#activity li"), 3)

	fresh := phoneAt(t, n.walletURL(2))
	fresh.opens("restore", "", key)
	fresh.shows("#balances", "35.50 USD")
	fresh.shows("#activity .state", "Arrived\nArrived\nReceived")
	const rows = "#activity :is(.party, .sum, .memo)"
	fresh.reads(rows, b.text(rows))
	fresh.click("#backup summary")
	paid := fmt.Sprintf(`"%s","0.00","12.50","USD","","Arrived","Order 17"`, n.address(n.desk(0)))
	equal(t, "the file has a payment", strings.Contains(readText(t, fresh.download("#save-history")), paid), true)
	fresh.screenshot("restored")
}

func TestAPaymentThatAReloadInterruptsIsListedAsNotPaid(t *testing.T) {
	n, b := fundedPage(t)
	n.signal(syscall.SIGSTOP, 2, 3, 4)
	// One operator's answer lets the page send its order, and the payment is then rightly in doubt. The reload undoes this.
	b.taps("(_, { lost }) => lost()")
	b.enters("#pay", n.address(n.desk(0)), "40", "")
	b.click("#confirm")
	eventually(t, "it is stored", func() bool { return strings.Contains(eval[string](b, storedText), "nrpay2.") })
	b.reloads()
	b.shows("#activity", "Not paid")
	b.shows("#activity", "closed before it was sent")
	n.signal(syscall.SIGCONT, 2, 3, 4)
	b.shows("#balances", "100.00 USD")
	n.holds(n.wallet, 10_000)
}

func TestTheWalletPagesErrorsGiveTheNextStep(t *testing.T) {
	n, b := fundedPage(t)
	desk := n.address(n.desk(0))
	fails := func(to, amount, advice string) {
		t.Helper()
		b.fill("#to", to)
		b.fill("#amount", amount)
		b.click("#pay")
		b.shows("#payment .notice", advice)
	}
	fails(desk[:40], "1", "Copy it from the recipient again")
	fails(desk, "120", "Pay less")
	n.mint(n.wallet, 1000)
	n.transfer("send", n.wallet, n.wallet, 5000)
	n.transfer("send", n.newWallet("stranger.key"), n.wallet, 700)
	b.shows("#waiting", "2 notes")
	b.shows("#inbox", "Ask the sender")
	b.shows("#balances", "110.00 USD")
	fails(desk, "105", "this one can pay at most 100.00 USD")
	fails(desk, "120", "Press Collect first, to add the 50.00 USD")
	eval[chromedp.Void](b, `void (document.querySelector("#memo").value = "m".repeat(300_000))`)
	fails(desk, "1", "Shorten it")

	eval[chromedp.Void](b, `{
		Object.defineProperty(navigator, "onLine", { value: false });
		window.fetch = () => Promise.reject(new TypeError("Failed to fetch"));
	}`)
	b.shows("#majority", "This device is offline")
	b.shows("#balance-age", "Check its connection")

	cdpDo(b, cdpnetwork.SetBlockedURLs, cdpnetwork.SetBlockedURLsParams{URLPatterns: []*cdpnetwork.BlockPattern{{URLPattern: "*://*:*/network.json", Block: true}}})
	act(b, chromedp.Reload())
	b.shows("#fatal", "Check your connection and reload")
}

func TestTheWalletPageWorksOverHTTPS(t *testing.T) {
	n := newNetwork(t)
	n.receive(n.wallet, n.payWallet(0, 10_000))
	certificate := filepath.Join(n.home, "web.pem")
	selfSigned(t, certificate)
	n.kill(0, 1, 2, 3, 4)
	relay := n.library().Network()
	for operator := range relay.Operators {
		settings := n.settings(operator)
		settings.WebCert, settings.WebKey = certificate, certificate
		try.OK(t, settings.Save(n.nodeConfig(operator, 0)))
		relay.Operators[operator].Web = []string{"wss://" + settings.Web.Address + "/relay"}
	}
	try.OK(t, files.WriteNetwork(filepath.Join(n.dir, "network.toml"), relay))
	n.restart(0, 1, 2, 3, 4)
	n.awaitVoters(0, 1, 2, 3, 4)

	b := newBrowser(t)
	cdpDo(b, security.SetIgnoreCertificateErrors, security.SetIgnoreCertificateErrorsParams{Ignore: true}) // it is the test's own
	b.open(strings.Replace(n.walletURL(0), "http:", "https:", 1))
	b.opens("restore", n.token(), n.wallet)
	b.shows("#balances", "100.00 USD")
	b.pays("#pay", n.address(n.desk(0)), "1", "", "Saved")
	n.holds(n.wallet, 9900)
}
