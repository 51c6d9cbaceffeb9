package e2e

import (
	"fmt"
	"testing"
	"time"

	cdppage "github.com/chromedp/cdproto/page"
	"github.com/chromedp/chromedp"

	"noterelay.example/noterelay/internal/testnet/try"
)

const threeDays = 72 * time.Hour

// passes moves the tab's clock on, also for the pages that it opens later.
func (b *browser) passes(d time.Duration) {
	b.Helper()
	b.patch(fmt.Sprintf(`{ const now = Date.now; Date.now = () => now() + %d }`, d.Milliseconds()))
}

// goesOnWaiting keeps the payment that was just confirmed from growing older than 30 s.
// The page withdraws one after a minute, which a slow machine can take for a test's steps.
func (b *browser) goesOnWaiting() {
	b.Helper()
	b.patch(fmt.Sprintf(`{
		const { getItem } = Storage.prototype;
		Storage.prototype.getItem = function (name) {
			const stored = getItem.call(this, name);
			return name === "clock-lead" ? String(Number(stored) + Math.max(Date.now() - %d, 0)) : stored;
		};
	}`, time.Now().Add(30*time.Second).UnixMilli()))
}

// patch runs a script in the page, and in each that the tab loads later.
func (b *browser) patch(script string) {
	b.Helper()
	source := cdppage.AddScriptToEvaluateOnNewDocumentParams{Source: script}
	_, err := chromedp.Call(b.ctx, cdppage.AddScriptToEvaluateOnNewDocument, source)
	try.OK(b.T, err)
	eval[chromedp.Void](b, script+"; void 0")
}

// reopensDaysLater closes the page, and unlocks it again three days later.
func (b *browser) reopensDaysLater() {
	b.Helper()
	page := eval[string](b, "location.href")
	b.open("about:blank")
	b.passes(threeDays)
	b.open(page)
	b.unlocks()
}

func TestAnAbandonedPaymentIsPaidOnlyOnAFreshYes(t *testing.T) {
	n, b := fundedPage(t)
	b.losesWrites()
	b.enters("#pay", n.address(n.desk(0)), "40", "Order 19")
	b.click("#confirm")
	b.awaitLoss()
	b.reopensDaysLater()
	b.shows("#question", "40.00 USD")
	b.shows("#balances", "100.00 USD")
	b.screenshot("abandoned")

	// The user says yes, and the line fails again.
	b.losesWrites()
	b.click("#question-yes")
	b.awaitLoss()
	b.reopensDaysLater()
	b.shows("#question", "40.00 USD")
	b.shows("#balances", "100.00 USD")
	n.holds(n.wallet, 10_000)

	b.click("#question-yes")
	b.shows("#balances", "60.00 USD")
	n.holds(n.wallet, 6000)
}

func TestAPhoneThatSleepsInTheMiddleOfAPaymentAsksWhenItWakes(t *testing.T) {
	n, b := fundedPage(t)
	b.losesWrites()
	b.enters("#pay", n.address(n.desk(0)), "40", "Order 19")
	b.click("#confirm")
	b.awaitLoss()
	b.passes(threeDays)
	b.taps("undefined")
	b.shows("#question", "40.00 USD")
	b.click("#question-no")
	b.pays("#pay", n.address(n.desk(0)), "1", "", "Saved")
	n.holds(n.wallet, 9900)
}

func TestAnAbandonedPaymentThatGotThroughNeedsNoAnswer(t *testing.T) {
	n, b := fundedPage(t)
	b.taps(`(frame, { send, lost }) => tap.isWrite(frame) ? send().then(lost) : send()`)
	b.enters("#pay", n.address(n.desk(0)), "40", "Order 19")
	b.click("#confirm")
	eventually(t, "it is paid", func() bool { return len(n.inbox(n.desk(0))) == 1 })
	b.reopensDaysLater()
	b.shows("#activity .state", "Arrived")
	b.hides("#question")
}

func TestAPaymentOfAnotherDeviceThatCameBackIsNotCalledPaid(t *testing.T) {
	n, b := fundedPage(t)
	check := func() {
		t.Helper()
		b.shows("#activity .state", "Came back")
		b.shows("#activity", "Sent back: sold out")
		b.shows("#activity", "Your payment came back\n+5.00 USD")
		b.shows("#balances", "100.00 USD")
		b.enters("#pay", n.address(n.desk(1)), "5", "")
		b.shows("#review", "5.00 USD")
		equal(t, "the warning", b.text("#review-warning"), "")
		b.click("#back")
	}
	n.transfer("pay", n.wallet, n.desk(1), 500)
	n.turnsDown(1, "sold out")
	check()

	n.collects(n.wallet, 10_000)
	b.reloads()
	check()
	b.screenshot("came-back")
}
