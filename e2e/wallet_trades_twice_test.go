package e2e

import (
	"slices"
	"strings"
	"syscall"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet/try"
)

// reviewsTake opens the review of a take of 10.00 USD.
func (b *browser) reviewsTake() {
	b.Helper()
	b.toFront()
	b.click("#buy summary")
	b.spends("10")
	b.shows("#deal", "8.00 EUR")
}

func (b *browser) confirmsInDoubt() {
	b.Helper()
	b.toFront()
	b.click("#deal-confirm")
	b.shows("#buying .notice", "It is not confirmed yet")
}

func TestTwoTabsDoNotMakeOneTakeTwice(t *testing.T) {
	n, b, _, _ := tradingPage(t)
	tab := b.secondTab()
	tab.reviewsTake()
	b.reviewsTake()
	n.signalTellers(syscall.SIGSTOP)
	b.confirmsInDoubt()
	tab.toFront()
	tab.click("#deal-confirm")
	tab.shows("#buying .notice", "still being confirmed")
	n.signalTellers(syscall.SIGCONT)
	tab.reads("#activity .state", "Traded\nTraded\nReceived")
	n.holds(n.wallet, 9000)
}

func TestTwoBrowsersDoNotMakeOneTakeTwice(t *testing.T) {
	n, b, _, _ := tradingPage(t)
	other := n.restoredAt(0, n.wallet)
	other.reviewsTake()
	b.reviewsTake()
	b.click("#deal-confirm") // which the other's review cannot know of, whether or not the teller has it yet
	b.shows("#buying .notice", "Traded: you paid 10.00 USD")
	other.click("#deal-confirm")
	other.shows("#buying .notice", "Nothing was traded. This wallet made another trade, offer or payment meanwhile")
	n.holds(n.wallet, 9000)

	other.spends("10") // now its user knows
	other.click("#deal-confirm")
	other.shows("#buying .notice", "Traded: you paid 10.00 USD")
}

func TestTwoBrowsersDoNotMakeOneOfferTwice(t *testing.T) {
	n, b, _, _ := tradingPage(t)
	other := n.restoredAt(0, n.wallet)
	reviews := func(b *browser) {
		b.fill("#give", "40")
		b.fill("#want", "30")
		b.fill("#want-asset", "EUR")
		b.click("#offer")
		b.shows("#deal", "1 USD = 0.75 EUR")
	}
	for _, each := range []*browser{other, b} {
		each.toFront()
		each.click("#sell summary")
		reviews(each)
	}
	b.click("#deal-confirm")
	b.shows("#selling .notice", "Your offer of 40.00 USD is open")
	other.click("#deal-confirm")
	other.shows("#selling .notice", "This wallet made another trade, offer or payment meanwhile")
	n.holds(n.wallet, 6000)

	reviews(other) // now its user knows
	other.click("#deal-confirm")
	other.shows("#selling .notice", "Your offer of 40.00 USD is open")
}

func TestTheFormGivesNoTakeTheOutcomeOfAnother(t *testing.T) {
	n, b, desk, link := tradingPage(t)
	b.reviewsTake()
	try.Value(desk.Reprice(t.Context(), client.Quote{Offer: "q1", Want: 2 * link.Give}))
	n.awaitPrice(link, 2*link.Give)
	n.signalTellers(syscall.SIGSTOP)
	b.confirmsInDoubt()
	b.losesWrites()
	eventually(t, "a repeat is lost", func() bool { return eval[bool](b, `"lost" in window`) })
	n.signalTellers(syscall.SIGCONT) // so only the statement tells of the verdict
	b.shows("#buying .notice", "Nothing was traded. The price had changed")

	b.taps(`(frame, { send }) => send()`)
	b.click("#ask-prices")
	b.shows("#prices", "1 EUR = 2.00 USD")
	b.spends("20")
	b.shows("#deal", "10.00 EUR")
	notices := b.record("#buying .notice")
	n.signalTellers(syscall.SIGSTOP)
	b.confirmsInDoubt()
	n.signalTellers(syscall.SIGCONT)
	b.shows("#buying .notice", "Traded: you paid 20.00 USD, and got 10.00 EUR.")
	if slices.ContainsFunc(notices(), func(text string) bool { return strings.Contains(text, "Nothing") }) {
		t.Errorf("the form has said %q", notices())
	}
}
