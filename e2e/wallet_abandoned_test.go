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
	later := fmt.Sprintf(`{ const now = Date.now; Date.now = () => now() + %d }`, d.Milliseconds())
	_, err := chromedp.Call(b.ctx, cdppage.AddScriptToEvaluateOnNewDocument, cdppage.AddScriptToEvaluateOnNewDocumentParams{Source: later})
	try.OK(b.T, err)
	eval[chromedp.Void](b, later+"; void 0")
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
	eval[chromedp.Void](b, `void (window.realSend = WebSocket.prototype.send)`)
	b.losesWrites()
	b.enters("#pay", n.address(n.desk(0)), "40", "Order 19")
	b.click("#confirm")
	b.awaitLoss()
	b.passes(threeDays)
	eval[chromedp.Void](b, `void (WebSocket.prototype.send = realSend)`)
	b.shows("#question", "40.00 USD")
	b.click("#question-no")
	b.pays("#pay", n.address(n.desk(0)), "1", "", "Saved")
	n.holds(n.wallet, 9900)
}

func TestAnAbandonedPaymentThatGotThroughNeedsNoAnswer(t *testing.T) {
	n, b := fundedPage(t)
	eval[chromedp.Void](b, `{
		const send = WebSocket.prototype.send;
		WebSocket.prototype.send = function (frame) {
			if (`+isWrite+`) this.onmessage = null;
			send.call(this, frame);
		};
	}`)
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
