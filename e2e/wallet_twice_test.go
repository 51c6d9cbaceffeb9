package e2e

import (
	"strings"
	"syscall"
	"testing"
)

const paidMeanwhile = "made another payment meanwhile"

// settles waits until Activity has this many rows, and none is in doubt.
func (b *browser) settles(rows int) {
	b.Helper()
	b.until("each payment has its outcome", func() bool {
		return b.count("#activity li") == rows && !strings.Contains(b.text("#activity .state"), "In doubt")
	})
}

func TestANewBrowserDoesNotPayAgainWhatWaitsAtTheTeller(t *testing.T) {
	n, old := fundedPage(t)
	desk := n.address(n.desk(1))
	n.signalTellers(syscall.SIGSTOP)
	old.pays("#pay", desk, "30", "Rent", "has not answered")
	old.open("about:blank")

	b := n.restoredAt(2, n.wallet)
	b.shows("#balances", "100.00 USD")
	b.pays("#pay", desk, "30", "The rent", "has not answered")
	n.signalTellers(syscall.SIGCONT)

	// The teller may take either order first.
	b.settles(3)
	n.holds(n.wallet, 7000)
	b.shows("#activity", paidMeanwhile)
	b.screenshot("paid-once")

	// Once its user has been told, the page pays it again.
	b.enters("#pay", desk, "30", "The next rent")
	b.shows("#review-warning", "You already paid")
	b.click("#confirm")
	b.shows("#balances", "40.00 USD")
}

func TestOneBrowsersWaitingPaymentsDoNotStopEachOther(t *testing.T) {
	n, b := fundedPage(t)
	n.signalTellers(syscall.SIGSTOP)
	b.pays("#pay", n.address(n.desk(1)), "30", "", "30.00 USD is not confirmed")
	b.reloads()
	b.pays("#pay", n.address(n.desk(1)), "5", "", "5.00 USD is not confirmed")
	n.signalTellers(syscall.SIGCONT)
	b.settles(3)
	equal(t, "one has stopped the other", strings.Contains(b.text("#activity"), paidMeanwhile), false)
}

func TestThePageAsksForNoNewRequestOnceTheSaleIsPaid(t *testing.T) {
	n, b := fundedPage(t)
	link := n.request("order 1", "1250")
	b.losesWrites()
	b.follows(link)
	b.click("#confirm")
	b.shows("#payment .notice", "not confirmed yet")
	b.reloads()
	b.click("#question-yes")
	b.shows("#balances", "87.50 USD")

	b.reopensDaysLater()
	b.settles(3)
	b.shows("#activity", "It did not get through in time")
	b.follows(link)
	b.shows("#payment .notice", "You have paid this request already")
	equal(t, "it says to ask the shop", strings.Contains(b.text("body"), "Ask the shop"), false)
}
