package e2e

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
)

func TestThePageGoesOnSayingWhyAPaymentWaits(t *testing.T) {
	n, b := fundedPage(t)
	n.signalTellers(syscall.SIGSTOP)
	b.pays("#pay", n.address(n.desk(1)), "12.50", "", "has not answered")
	b.shows("#doubts", "has not answered")
	b.screenshot("waiting")
	b.passes(pastTheWait)
	b.reloads()
	b.shows("#doubts", "has not answered")
}

func TestAQuestionStaysIfPayingAgainFails(t *testing.T) {
	n, b := fundedPage(t)
	b.losesWrites()
	b.enters("#pay", n.address(n.desk(0)), "40", "")
	b.click("#confirm")
	b.awaitLoss()
	b.reopensDaysLater()
	b.shows("#question", "40.00 USD")
	b.pays("#pay", n.address(n.desk(1)), "70", "", "Saved")
	b.shows("#balances", "30.00 USD")
	b.click("#question-yes")
	b.shows("#payment .notice", "too low")

	n.payWallet(0, 2000)
	b.shows("#balances", "50.00 USD")
	b.click("#question-yes")
	b.shows("#balances", "10.00 USD")
	b.hides("#question")
}

func TestThePageShowsEveryAssetAndHasButtonsForFingers(t *testing.T) {
	n, b := fundedPage(t)
	for _, asset := range []string{"EUR", "GBP", "CHF", "ZAR"} {
		n.receive(n.desk(0), n.transfer("send", n.wallet, n.desk(0), 500, "--asset", asset))
		n.transfer("pay", n.desk(0), n.wallet, 500, "--asset", asset)
	}
	b.until("it lists five assets", func() bool { return b.count("#balances li") == 5 })
	b.screenshot("assets")
	hidden := `{ const list = document.querySelector("#balances"); list.scrollHeight - list.clientHeight }`
	equal(t, "the pixels that are cut off", eval[int](b, hidden), 0)
	low := `[...document.querySelectorAll("button")].filter((e) => e.checkVisibility() && e.offsetHeight < 44).length`
	equal(t, "the buttons under 44 px", eval[int](b, low), 0)
}

func TestALinkOutlivesAReloadUntilItIsAnswered(t *testing.T) {
	n, b := fundedPage(t)
	value := func(selector string) string {
		return eval[string](b, fmt.Sprintf(`document.querySelector(%q).value`, selector))
	}
	b.follows(n.request("order 1", "1250"))
	b.shows("#review-sum", "12.50 USD")
	b.reloads()
	b.shows("#review-sum", "12.50 USD")
	b.click("#back")
	b.click("#send")
	b.shows("#payment .notice", "A direct note cannot pay")

	// A directory would add such a choice.
	eval[chromedp.Void](b, `void document.querySelector("#desks").append(new Option("a desk", "nr", true, true))`)
	b.follows(n.request("order 2", "750"))
	b.click("#confirm")
	b.shows("#payment .notice", "Saved")
	equal(t, "the menu and the recipient", value("#desks")+value("#to"), "")
	b.reloads()
	b.shows("#balances", "92.50 USD")
	equal(t, "the recipient after a reload", value("#to"), "")
}

func TestAPhoneWhoseClockIsDaysWrongPaysLinksAndIsWarnedOfRepeats(t *testing.T) {
	n, b := fundedPage(t)
	for i, shift := range []time.Duration{threeDays, -2 * threeDays} {
		b.passes(shift)
		b.reloads()
		amount := 11 + i
		b.follows(n.request(fmt.Sprint("order ", i), fmt.Sprint(amount, "00")))
		b.click("#confirm")
		b.shows("#activity", fmt.Sprintf("−%d.00 USD", amount))
		b.enters("#pay", n.address(n.desk(1)), fmt.Sprint(amount), "")
		b.shows("#review-warning", "You already paid")
		b.click("#back")
	}
	n.holds(n.wallet, 7700)
}

func TestPayingAgainKeepsThePaymentsSource(t *testing.T) {
	n, b := walletPage(t)
	n.payWallet(0, 10_000)
	n.mint(n.wallet, 5000)
	b.phone()
	b.opens("restore", n.token(), n.wallet)
	b.shows("#balances", "150.00 USD")
	b.paysFrom(1)
	b.losesWrites()
	b.enters("#pay", n.address(n.newWallet("friend.key")), "40", "")
	b.shows("#review-from", "Own balance")
	b.screenshot("source")
	b.click("#confirm")
	b.awaitLoss()
	b.reopensDaysLater()
	b.shows("#balances", "150.00 USD")
	b.click("#question-yes")
	b.shows("#balances", "110.00 USD")
	n.client("balance", "--key", n.wallet, "--json=false").prints(" 10000", " 1000\n")
}

func TestThePageCallsNothingFromBeforeARecoverySafe(t *testing.T) {
	n, b := fundedPage(t)
	link := n.request("order 1", "1250")
	b.follows(link)
	b.click("#confirm")
	b.shows("#activity .state", "Arrived")
	n.markRecovery()
	b.reloads()
	b.shows("#activity .state", "May be lost\nMay be lost")
	b.follows(link)
	b.shows("#payment .notice.in_doubt", "may have lost it")
	b.screenshot("recovered")
}
