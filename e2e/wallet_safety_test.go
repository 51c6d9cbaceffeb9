package e2e

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"noterelay.example/noterelay/internal/testnet/try"
)

func TestTheWalletPageReadsAnAmountAsItWasMeant(t *testing.T) {
	n := newNetwork(t)
	n.serveDirectory(0, "GOLD=3")
	n.receive(n.desk(0), n.transfer("send", n.wallet, n.desk(0), 2_000_000_000, "--asset", "GOLD"))
	n.credits(n.desk(0), n.wallet, 2_000_000_000, "--asset", "GOLD")
	b, desk := n.restoredAt(0, n.wallet), n.address(n.desk(0))
	b.shows("#balances", "2,000,000.000 GOLD")

	b.enters("#send", desk, "1 000,500", "")
	b.shows("#payment .notice", "USD has 2 decimals")
	b.fill("#asset", "GOLD")
	b.enters("#pay", desk, "10²", "")
	b.shows("#payment .notice", "as a number")
	for _, amount := range []string{"1.500", "1,500"} {
		b.enters("#pay", desk, amount, "")
		b.shows("#payment .notice", "two ways. Write 1500 or 1.5.")
	}
	b.pays("#pay", desk, "1 000,500", "", "Saved: 1,000.500 GOLD")
	b.shows("#balances", "1,998,999.500 GOLD")
}

func TestNoTabSendsANoteThatItsUserHasLeft(t *testing.T) {
	n, b := fundedPage(t)
	desk := n.address(n.desk(1))
	b.losesWrites()
	b.enters("#send", desk, "40", strings.Repeat(".", 500))
	b.click("#confirm")
	b.awaitLoss()

	// The first tab is in the middle of its tries when the answer comes.
	tab := b.secondTab()
	tab.click("#question-no")
	b.toFront()
	eventually(t, "the answer has reached the first tab", func() bool {
		return eval[bool](b, `Object.values(localStorage).includes("no")`)
	})
	b.taps("undefined")
	b.shows("#activity", "In doubt")
	b.hides("#doubts")
	b.pays("#send", desk, "41", "In its place", "Saved")
	equal(t, "notes", len(n.inbox(n.desk(1))), 1)
}

func TestNoFileOfTheBrowserHoldsTheKey(t *testing.T) {
	n, profile := newNetwork(t), t.TempDir()
	b := newBrowser(t, chromedp.UserDataDir(profile))
	b.open(n.walletURL(0))
	b.shows("#setup", "Open a wallet")
	eval[chromedp.Void](b, `{ const menu = document.querySelector("#choice"); menu.value = "restore"; menu.onchange() }`)
	b.fill("#secret", regexp.MustCompile(`nrsecret1\.\w+`).FindString(readText(t, n.wallet)))
	b.opens("restore", n.token(), "")
	b.shows("#majority", "5 of 5")
	b.click("#backup summary")
	b.click("#reveal")
	b.shows("#exported", "nrsecret1.")

	// The browser saves a tab's storage in its own time, and in order.
	eval[chromedp.Void](b, `sessionStorage.setItem("last", "the last thing stored")`)
	eventually(t, "the tab's storage is on the disk", func() bool { return fileWith(t, profile, "the last thing stored") != "" })
	try.OK(t, chromedp.Cancel(b.ctx))
	equal(t, "the file with the key", fileWith(t, profile, "nrsecret1."+secretOf(t, n.wallet)[:16]), "")
}

// A browser reports that a section has opened in a later task, and a busy one takes a click first.
func TestTheKeyShowsUntilItsSectionIsClosed(t *testing.T) {
	n := newNetwork(t)
	b := n.restoredAt(0, n.wallet)
	b.shows("#majority", "5 of 5")
	b.click("#backup summary")
	b.click("#reveal")
	b.shows("#exported", "nrsecret1.")
	eval[bool](b, `document.querySelector("#backup").dispatchEvent(new Event("toggle"))`)
	const key = `document.querySelector("#exported").textContent`
	equal(t, "it outlasts a late report", strings.Contains(eval[string](b, key), "nrsecret1."), true)

	b.click("#backup summary")
	b.until("the key has left the page", func() bool { return eval[string](b, key) == "" })
}

func secretOf(t *testing.T, keyFile string) string {
	t.Helper()
	_, secret, _ := strings.Cut(readText(t, keyFile), "nrsecret1.")
	return secret
}

// fileWith returns a file under a folder that holds some ASCII text, as bytes or as UTF-16.
func fileWith(t *testing.T, folder, text string) (found string) {
	t.Helper()
	try.OK(t, filepath.WalkDir(folder, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return nil //nolint:nilerr // a running browser removes files
		}
		if data, _ := os.ReadFile(path); bytes.Contains(bytes.ReplaceAll(data, []byte{0}, nil), []byte(text)) {
			found = path
		}
		return nil
	}))
	return found
}
