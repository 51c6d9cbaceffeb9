package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet/try"
)

const passphrase = "correct horse"

func (n *network) token() string { return readText(n.T, filepath.Join(n.dir, "token")) }

// opens makes a choice on the wallet's first screen. It gives the token if the page asks for one.
func (b *browser) opens(choice, token, keyFile string) {
	b.Helper()
	b.shows("#setup", "Open a wallet")
	eval[chromedp.Void](b, fmt.Sprintf(`{ const menu = document.querySelector("#choice"); menu.value = %q; menu.onchange() }`, choice))
	if b.text("#token-entry") != "" {
		b.fill("#token", token)
	}
	if keyFile != "" {
		act(b, chromedp.SetUploadFiles(chromedp.CSS("#key-file"), []string{keyFile}))
		equal(b.T, "the key on the screen", eval[string](b, `document.querySelector("#secret").value`), "")
	}
	b.fill("#passphrase", passphrase)
	if b.text("#choosing") != "" {
		b.fill("#repeated", passphrase)
	}
	b.click("#open")
}

// unlocks opens the newest key of the browser.
func (b *browser) unlocks() {
	b.Helper()
	b.shows("#setup", "Open a wallet")
	b.fill("#passphrase", passphrase)
	b.click("#open")
}

// reloads reloads the page, which locks it, and unlocks it again.
func (b *browser) reloads() {
	b.Helper()
	act(b, chromedp.Reload())
	b.unlocks()
}

// fundedPage opens the network's wallet on a phone, with 100.00 USD that desk 0 has paid it.
func fundedPage(t *testing.T) (*network, *browser) {
	n, b := walletPage(t)
	n.payWallet(0, 10_000)
	b.phone()
	b.opens("restore", n.token(), n.wallet)
	b.shows("#balances", "100.00 USD")
	b.shows("#activity", "+100.00 USD") // it comes later, and would move a button from under a click
	return n, b
}

// enters fills in a payment, and presses one of the form's buttons.
func (b *browser) enters(button, to, amount, memo string) {
	b.Helper()
	b.fill("#to", to)
	b.fill("#amount", amount)
	b.fill("#memo", memo)
	b.click(button)
}

func (b *browser) pays(button, to, amount, memo, notice string) {
	b.Helper()
	b.enters(button, to, amount, memo)
	b.click("#confirm")
	b.shows("#payment .notice", notice)
	equal(b.T, "the answer is on the screen", b.onScreen("#payment .notice"), true)
}

func TestTheWalletPagePaysAndCollectsWhileAnOperatorIsDown(t *testing.T) {
	n, b := walletPage(t)
	b.phone()
	b.opens("new", "nrtoken1.wrong", "")
	b.shows("#setup .notice", "Not an access token")
	b.screenshot("setup")
	b.opens("new", n.token(), "")
	b.shows("#majority", "5 of 5")
	address, desk := b.text("#address"), n.address(n.desk(0))

	// The key outlives a reload, and the command line reads its backup.
	b.reloads()
	b.shows("#address", address)
	b.shows("#balances", "Nothing yet")
	b.screenshot("new")
	b.download("#reminder button") // which its user may have cancelled
	b.reloads()
	key := b.download("#reminder button")
	try.OK(t, os.Chmod(key, 0o600))
	b.click("#have-key")
	b.hides("#reminder")
	equal(t, "the backup's address", n.address(key), address)

	n.kill(0) // which served the page
	b.shows("#majority", "4 of 5")
	b.enters("#send", desk[:58]+"aaaaaaaa", "12.50", "")
	b.shows("#payment .notice", "typo")
	b.pays("#send", desk, "12.50", "Order 17", "Saved")
	got := object[note](n.client("receive", "--key", n.desk(0)).exits(0))
	equal(t, "the desk's note", got, note{got.NoteID, "1250", "USD", "Order 17", address})

	const markup = `<img src=x onerror="alert(1)"> <b>refund</b>`
	n.transfer("pay", n.desk(0), key, 400, "--memo", markup)
	b.shows("#activity", markup)
	b.shows("#balances", "4.00 USD")
	n.transfer("send", n.wallet, key, 0, "--memo", markup)
	b.shows("#inbox", markup)
	eval[chromedp.Void](b, "scrollTo(0, 0)")
	b.shows("#waiting", "1 note waiting")
	equal(t, "a note shows on the first screen", b.onScreen("#waiting") && b.onScreen("#collect"), true)
	b.doubleClick("#collect")
	b.shows("#waiting", "No notes")
	b.reads("#collection .notice", "Collected 1 note.")
	n.holds(key, 400)

	b.enters("#pay", desk, "4.01", "Too much")
	b.shows("#payment .notice", "too low")
	b.pays("#pay", desk, "1,50 ", "Order 18", "Saved")
	b.shows("#balances", "2.50 USD")
	n.transfer("pay", key, n.desk(1), 30)
	b.shows("#balances", "2.20 USD")
	n.transfer("pay", n.desk(0), key, 75, "--memo", "Dividend, first quarter")
	b.shows("#activity", "Dividend")
	b.screenshot("phone")
	act(b, chromedp.EmulateViewport(1200, 800))
	b.screenshot("desktop")
	b.phone()

	n.kill(1, 2)
	b.shows("#majority", "too few")
	b.pays("#send", desk, "7", "No majority", "Nothing was paid. Too few operators")
	b.shows("#balance-title", "Last known balance")
	b.shows("#waiting", "unknown")
	b.screenshot("outage")
	n.restart(0, 1, 2)
	n.awaitVoters(0, 1, 2, 3, 4)
	b.hides("#balance-age")
	b.shows("#balances", "2.95 USD")
	eventually(t, "the desk has the payment from the balance", func() bool {
		return slices.ContainsFunc(n.inbox(n.desk(0)), func(got note) bool { return got.Memo == "Order 18" })
	})
	for _, got := range n.inbox(n.desk(0)) {
		equal(t, "the desk got the refused note", got.Memo == "No majority", false)
	}
}

func TestTheWalletPageShowsAPaymentBeforeItPaysOnce(t *testing.T) {
	n, b := fundedPage(t)
	desk := n.address(n.desk(0))
	b.enters("#pay", desk, "0", "")
	b.shows("#payment .notice", "more than 0")

	// Enter opens the review, and a second Enter leaves it.
	b.fill("#asset", "usd")
	b.fill("#amount", "12.5"+kb.Enter)
	b.shows("#review", "12.50 USD")
	b.screenshot("review")
	act(b, chromedp.KeyEvent(kb.Enter))
	b.hides("#review")
	n.holds(n.wallet, 10_000)

	b.doubleClick("#pay")
	b.shows("#review", desk)
	b.doubleClick("#confirm")
	b.shows("#payment .notice", "Saved")
	b.shows("#balances", "87.50 USD")
	b.enters("#pay", desk, "12.50", "")
	b.shows("#review-warning", "already paid")
	b.click("#back")
	n.holds(n.wallet, 8750)
	equal(t, "entries", b.count("#activity li"), 2)
}

func TestTheWalletPageSettlesItsOwnDoubts(t *testing.T) {
	n, b := fundedPage(t)
	desk := n.address(n.desk(0))

	// The order is held back until three operators are frozen. Its operator may admit it or decline it,
	// and that answer is lost.
	b.taps(`(frame, { send, lost }) => {
		if (!tap.isWrite(frame)) return send();
		window.release ??= () => { tap.visit = undefined; send().catch(() => {}) };
		return lost();
	}`)
	b.enters("#pay", desk, "40", "Order 19")
	b.click("#confirm")
	eventually(t, "the order is on its way", func() bool { return eval[bool](b, `"release" in window && `+mayHaveLeft) })
	b.goesOnWaiting()
	n.signal(syscall.SIGSTOP, 2, 3, 4)
	eval[chromedp.Void](b, "release()")
	b.shows("#payment .notice", "Do not pay it again")

	b.reloads()
	b.shows("#doubts", "40.00 USD")
	b.shows("#balances", "Balance unavailable")
	b.shows("#waiting", "unknown")
	b.screenshot("in-doubt")
	b.enters("#pay", desk, "40", "Order 19")
	b.shows("#payment .notice", "still being confirmed")

	n.signal(syscall.SIGCONT, 2, 3, 4)
	b.shows("#activity .state", "Arrived")
	b.hides("#payment .notice")
	b.hides("#doubts")
	b.shows("#balances", "60.00 USD")
	n.holds(n.wallet, 6000)
}

func TestTheWalletPageDoesNotTakeBusyForAnOutage(t *testing.T) {
	n, b := fundedPage(t)
	// Every hello is answered by a Problem of reason 4, which asks for a wait of 100 ms.
	b.taps("undefined")
	eval[chromedp.Void](b, "void (tap.replies = [1, 0, 2, 4, 0, 0, 0, 0, 100])")
	b.shows("#majority", "5 of 5 operators, busy")
	b.shows("#balance-age", "The network is busy")
	b.shows("#balances", "100.00 USD")
	b.pays("#pay", n.address(n.desk(0)), "1", "", "Nothing was paid. The network is busy")
	b.screenshot("busy")
	eval[chromedp.Void](b, "void (tap.replies = undefined)")
	b.hides("#balance-age")
	b.pays("#pay", n.address(n.desk(0)), "1", "", "Saved")
	n.holds(n.wallet, 9900)
}

func TestTheWalletPageSaysThatItsTokenIsRevoked(t *testing.T) {
	n, b := fundedPage(t)
	issuer := n.nodeConfig(1, 0)
	id := object[struct{ ID string }](n.run("token", "issue", "--json", "--config", issuer, "--out", "lost").exits(0)).ID
	use := func(token string) {
		b.fill("#new-token", token)
		b.click("#retoken button")
	}
	b.click("#backup summary")
	use("nrtoken1.wrong")
	b.shows("#retoken .notice", "Not an access token")
	b.click("#reveal")
	b.shows("#exported", "nrsecret1.")

	n.run("token", "revoke", "--config", issuer, "--id", id).exits(0)
	use(readText(t, filepath.Join(n.home, "lost")))
	b.unlocks()
	b.shows("#majority", "Access token refused")
	b.shows("#balance-age", "no longer accept your access token")
	b.screenshot("revoked")
	b.click("#backup summary")
	use(n.token())
	b.unlocks()
	b.shows("#majority", "5 of 5")
	b.shows("#balances", "100.00 USD")
}

// storedText is all that the page keeps in IndexedDB, with bytes read as text.
const storedText = `import("/wallet/noterelay.js").then(async (relay) => JSON.stringify(await (await relay.browserStore()).list(""),
	(_, value) => value instanceof ArrayBuffer ? relay.toText(value) : typeof value === "bigint" ? String(value) : value))`

func TestTheWalletPageKeepsEveryKeyEncrypted(t *testing.T) {
	n, b := fundedPage(t)
	first := n.address(n.wallet)
	equal(t, "the key is stored in the clear", strings.Contains(eval[string](b, storedText), "nrsecret1."), false)

	// A second tab is locked. It takes another key, as Windows saves one, and keeps the first.
	n.run("keygen", "--out", "other.key").exits(0)
	other := filepath.Join(n.home, "other.key")
	windows := filepath.Join(n.home, "windows.key")
	try.OK(t, os.WriteFile(windows, []byte("\ufeff"+strings.ReplaceAll(readText(t, other)+"\n", "\n", "\r\n")), 0o600))
	tab := b.newTab()
	tab.open(eval[string](b, "location.href"))
	tab.fill("#passphrase", "a wrong guess")
	tab.click("#open")
	tab.shows("#setup .notice", "not this wallet's passphrase")
	tab.opens("restore", "", windows)
	tab.shows("#address", n.address(other))
	tab.shows("#balances", "Nothing yet")

	tab.click("#backup summary")
	tab.click("#lock")
	tab.opens(first, "", "")
	tab.shows("#address", first)
	tab.shows("#balances", "100.00 USD")
}

func TestTheWalletPageReachesEveryNote(t *testing.T) {
	const count = 60
	n, b := fundedPage(t)
	c := n.library()
	wallet, err := client.LoadKey(n.wallet)
	try.OK(t, err)
	var notes []client.Note
	for i := range count {
		note, err := client.Seal(c.Network(), client.GenerateKey(), client.Payment{To: wallet.Address(), Memo: fmt.Appendf(nil, `=SUM("%d")`, i)})
		try.OK(t, err)
		notes = append(notes, note)
	}
	for _, result := range c.SendNotes(t.Context(), notes...) {
		try.OK(t, result.Err)
	}
	b.shows("#waiting", "More than 50")
	b.click("#more-inbox")
	b.shows("#waiting", "60 notes")
	b.click("#collect")
	b.shows("#more-activity", "11 older")
	b.click("#more-activity")
	b.hides("#more-activity")
	listed := eval[string](b, `document.querySelector("#activity").textContent`)
	b.click("#activity summary")
	b.shows("#activity details[open]", "Note id")

	b.click("#backup summary")
	history := readText(t, b.download("#save-history"))
	for i, note := range notes {
		equal(t, "the page lists the note", strings.Contains(listed, note.ID.String()), true)
		equal(t, "the file has it, as text", strings.Contains(history, fmt.Sprintf(`"'=SUM(""%d"")","%s"`, i, note.ID)), true)
	}
}
