package e2e

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"noterelay.example/noterelay/internal/testnet/try"
)

// pastTheWait is longer than the page repeats a payment, and shorter than an order lives.
const pastTheWait = 90 * time.Second

func (n *network) signalTellers(signal syscall.Signal) {
	try.OK(n.T, n.devnet().Signal(signal, n.devnet().TellerHost()))
}

func (b *browser) follows(link string) {
	b.Helper()
	eval[chromedp.Void](b, `void (location.href = "`+link+`")`)
}

func TestThePageGuardsAnOrderThatWaitsAtItsTellerUntilTheVerdict(t *testing.T) {
	n, b := fundedPage(t)
	desk := n.address(n.desk(1))
	n.signalTellers(syscall.SIGSTOP)
	b.pays("#pay", desk, "12.50", "", "It may still be paid until")
	b.passes(pastTheWait)
	b.enters("#pay", desk, "12.50", "")
	b.shows("#payment .notice", "still being confirmed")
	eventually(t, "the page has withdrawn it", func() bool { return strings.Contains(eval[string](b, storedText), "withdrawn") })
	b.shows("#doubts", "Do not pay again")
	equal(t, "the choice that it offers", b.text("#question"), "")

	// Whichever the teller takes first, the order or its withdrawal, the page says what the money did.
	n.signalTellers(syscall.SIGCONT)
	b.hides("#doubts")
	if strings.Contains(b.text("#activity .state"), "Not paid") {
		n.holds(n.wallet, 10_000)
		b.click("#question-yes")
	}
	b.shows("#balances", "87.50 USD")
	b.hides("#question")
	n.collects(n.desk(1), 1250)
}

func TestAPaymentThatNeverLeftEndsAsNotPaidAndIsNotExportedAsADebit(t *testing.T) {
	n, b := fundedPage(t)
	b.losesWrites()
	b.enters("#pay", n.address(n.desk(1)), "40", "")
	b.click("#confirm")
	b.shows("#activity .state", "In doubt")
	undebited := func(state string) {
		t.Helper()
		b.click("#backup summary")
		history := readText(t, b.download("#save-history"))
		equal(t, "the file lists it, with no debit", strings.Contains(history, state) && !strings.Contains(history, `"40.00"`), true)
	}
	undebited("In doubt")
	b.passes(pastTheWait)
	b.reloads()
	b.shows("#activity .state", "Not paid")
	b.shows("#activity", "did not get through in time")
	b.click("#question-no")
	undebited("Not paid")
	n.holds(n.wallet, 10_000)
}

func TestALinkWhoseFirstTryWasInterruptedCanBePaid(t *testing.T) {
	n, b := fundedPage(t)
	interrupted := func(reference, amount string) string {
		link := n.request(reference, amount)
		b.losesWrites()
		b.follows(link)
		b.click("#confirm")
		b.shows("#payment .notice", "not confirmed yet")
		b.reloads()
		b.shows("#question", "was not paid")
		return link
	}
	b.follows(interrupted("order 1", "1250"))
	b.click("#confirm")
	b.shows("#balances", "87.50 USD")
	b.hides("#question")

	interrupted("order 2", "750")
	b.click("#question-yes")
	b.shows("#balances", "80.00 USD")
	n.collects(n.desk(1), 2000)
	n.atTill("sale", "order 1").exits(0)
	n.atTill("sale", "order 2").exits(0)
}

func TestThePageTellsTheTruthAboutLinks(t *testing.T) {
	n, b := fundedPage(t)
	b.open("about:blank")
	b.open(n.request("order 1", "3000"))
	b.shows("#setup", "This link is a shop's request")
	b.unlocks()
	b.shows("#review-sum", "30.00 USD")
	b.follows(n.request("order 1, corrected", "300"))
	b.shows("#review-sum", "3.00 USD")

	n.signal(syscall.SIGSTOP, 2, 3, 4)
	b.click("#confirm")
	b.shows("#payment .notice", "Nothing was paid")
	n.signal(syscall.SIGCONT, 2, 3, 4)

	b.click("#pay")
	b.shows("#review-sum", "3.00 USD")
	b.click("#back")

	// On a slow machine it may expire before its review.
	b.follows(n.request("order 2", "400", "--expires", "3s"))
	expires := time.Now().Add(3 * time.Second)
	b.until("it has expired", func() bool { return time.Since(expires) > time.Second })
	const advice = "Ask the shop for a new one"
	b.until("the page answers", func() bool {
		eval[chromedp.Void](b, `void document.querySelector("#review[open] #confirm")?.click()`)
		return strings.Contains(b.text("#payment .notice"), advice)
	})
	n.awaitBalance(n.wallet, 10_000)
}

func TestATabLearnsTheOutcomeOfAFrozenTabsPayment(t *testing.T) {
	n, b := fundedPage(t)
	// All that a frozen tab does to the others is to keep the locks that it had.
	freezes := func() {
		b.open("http://" + n.settings(0).Web.Address + "/network.json")
		eval[chromedp.Void](b, `(async () => {
			const folder = [(await (await fetch("/network.json")).json()).id, "`+n.address(n.wallet)+`", "sent/"].join("/");
			const store = await (await import("/wallet/noterelay.js")).browserStore();
			for (const { sent } of await store.list(folder)) {
				await new Promise((held) => store.exclusive(folder + "\0" + sent.ref, () => (held(), new Promise(() => {}))));
			}
		})()`)
	}
	n.signalTellers(syscall.SIGSTOP)
	b.pays("#pay", n.address(n.desk(1)), "12.50", "", "has not answered")
	b.losesWrites()
	b.pays("#pay", n.address(n.desk(1)), "7", "It never leaves", "not confirmed yet")
	freezes()
	n.signalTellers(syscall.SIGCONT)

	tab := b.newTab()
	tab.open(n.walletURL(0))
	// Its clock stands still, so no wait ends by itself.
	eval[chromedp.Void](tab, `{ const now = Date.now(); Date.now = () => now }; void 0`)
	tab.unlocks()
	tab.shows("#activity .state", "Arrived")
	tab.passes(pastTheWait)
	tab.shows("#activity .state", "Not paid")
	n.holds(n.wallet, 8750)
}
