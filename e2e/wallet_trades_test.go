package e2e

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet/try"
)

// tradingPage opens a wallet with 100.00 USD. Desk 0 has a name in the directory, and sells euros at 1.25 USD, 40.00 of them at each teller.
func tradingPage(t *testing.T) (*network, *browser, *client.Writer, *client.OfferLink) {
	n := newNetwork(t)
	n.serveDirectory(0, "USD=2")
	n.payWallet(0, 10_000)
	n.receive(n.desk(0), n.transfer("send", n.wallet, n.desk(0), 100_000, "--asset", "EUR"))
	c := n.library()
	desk := try.Value(c.OpenWriter(t.Context(), try.Value(client.LoadKey(n.desk(0))), client.WriterOptions{}))
	t.Cleanup(func() { _ = desk.Close() })
	tellers := uint64(len(c.Network().Tellers[c.Network().Trusted[0]]))
	link := try.Value(desk.Offer(t.Context(), "q1", client.Offer{Asset: "EUR", Amount: 4000 * tellers, For: "USD", Want: 5000 * tellers, Life: time.Hour})).Link
	n.awaitPrice(link, link.Want)
	b := n.restoredAt(0, n.wallet)
	b.shows("#activity", "+100.00 USD")
	return n, b, desk, link
}

// awaitPrice waits until the wallet's teller has read a desk's price.
func (n *network) awaitPrice(link *client.OfferLink, want uint64) {
	n.Helper()
	wallet := try.Value(n.library().OpenWriter(n.Context(), try.Value(client.LoadKey(n.wallet)), client.WriterOptions{}))
	eventually(n.T, "the teller has the price", func() bool {
		links := try.Value(wallet.Offers(n.Context(), link.Treasury, link.Maker))
		return len(links) == 1 && links[0].Want == want
	})
	try.OK(n.T, wallet.Close())
}

func (b *browser) spends(amount string) {
	b.Helper()
	b.fill("#spend", amount)
	b.click("#take")
}

func TestTheWalletPageBuysAtADesksPrice(t *testing.T) {
	n, b, desk, link := tradingPage(t)
	b.click("#buy summary")
	b.shows("#prices", "Buy EUR with USD\n1 EUR = 1.25 USD\nUp to 40.00 EUR")
	b.shows("#prices-state", "Prices of <b>Harbour</b>")
	for amount, want := range map[string]string{"ten": "as a number", "0.01": "Pay at least 0.02 USD", "60": "only 40.00 EUR for one trade. Pay at most 50.00 USD"} {
		b.spends(amount)
		b.shows("#buying .notice", want)
	}
	b.fill("#spend", "10")
	b.reads("#estimate", "You get at least 8.00 EUR")
	b.screenshot("prices")
	b.click("#take")
	b.shows("#deal", "You pay at most\n\n10.00 USD\n\nYou get at least\n\n8.00 EUR")
	b.screenshot("review")
	b.click("#deal-confirm")
	b.shows("#buying .notice", "Traded: you paid 10.00 USD, and got 8.00 EUR.")
	b.reads("#balances", "8.00 EUR\n90.00 USD")
	b.shows("#activity .party", "Bought from <b>Harbour</b>\nPaid to <b>Harbour</b>")
	b.shows("#prices", "Up to 32.00 EUR")

	// The page does not poll, so it still shows the old price, and the teller holds the desk to that.
	try.Value(desk.Reprice(t.Context(), client.Quote{Offer: "q1", Want: 2 * link.Give}))
	n.awaitPrice(link, 2*link.Give)
	b.spends("10")
	b.reads("#deal-gets-sum", "8.00 EUR")
	b.click("#deal-confirm")
	b.shows("#buying .notice", "Nothing was traded. The price had changed")
	b.shows("#prices", "1 EUR = 2.00 USD")
	b.reads("#estimate", "You get at least 5.00 EUR")
	b.shows("#activity .state", "Not made\nTraded\nTraded\nReceived")
	b.screenshot("traded")

	other := n.restoredAt(0, n.wallet)
	other.reads("#activity .state", "Not made\nTraded\nTraded\nReceived")
	try.OK(t, desk.Receive(t.Context()))
	ids := eval[[]string](other, `[...document.querySelectorAll("#activity .id")].slice(1, 3).map(e => e.textContent)`)
	history, sum := other.savesHistory()
	equal(t, "the legs' ids", ids[0], ids[1])
	equal(t, "rows with that id", strings.Count(history, ids[0]), 2)
	equal(t, "the history's sum", sum, 9000+800)
	equal(t, "the desk's statement has the id", strings.Contains(n.client("statement", "--key", n.desk(0)).exits(0).stdout, ids[0]), true)
	n.holds(n.wallet, 9000)

	n.client("take", link.String(), "--key", n.wallet, "--pay", "9002").exits(3, "balance")
	n.restoredAt(0, n.wallet).shows("#activity .party", "Trade with ")
}

func TestTheWalletPageOpensAnOffersLink(t *testing.T) {
	n, b, desk, link := tradingPage(t)
	forged := *link
	forged.Want /= 2
	b.open("about:blank")
	b.open(forged.In(n.walletURL(0)))
	b.shows("#linked-offer", "This link is an offer")
	b.unlocks()
	b.shows("#prices", "1 EUR = 1.25 USD")
	equal(t, "the price is on the screen", b.onScreen("#prices"), true)
	b.fill("#offer-link", link.String()[:90])
	b.shows("#prices-state", "not the link of an offer, or not all of one")
	b.hides("#take")

	b.follows(link.In(n.walletURL(0)))
	b.shows("#prices", "1 EUR = 1.25 USD")
	eval[chromedp.Void](b, `void (document.querySelector("#slack").value = 100)`)
	b.spends("25")
	b.reads("#deal-gets-sum", "19.80 EUR")
	try.Value(desk.Cancel(t.Context(), "q1"))
	b.click("#deal-confirm")
	b.shows("#buying .notice", "Nothing was traded. The offer has ended, or is sold out at your teller.")
	b.shows("#prices-state", "This offer has ended")
	n.holds(n.wallet, 10_000)
}

func TestTheWalletPageMakesAndCancelsAnOffer(t *testing.T) {
	n, b, desk, _ := tradingPage(t)
	b.click("#sell summary")
	b.shows("#offers-state", "You have no open offers")
	offers := func(amount, asset string) {
		b.fill("#give", amount)
		b.fill("#want", "30")
		b.fill("#want-asset", asset)
		b.click("#offer")
	}
	for _, c := range [][3]string{{"40", "usd", "two different assets"}, {"40", "E UR", "Name the asset"}, {"0", "EUR", "more than 0"}, {"101", "EUR", "too low"}} {
		offers(c[0], c[1])
		b.shows("#selling .notice", c[2])
	}
	offers("40", "eur")
	b.shows("#deal", "1 USD = 0.75 EUR")
	b.screenshot("review")
	b.click("#deal-confirm")
	b.shows("#selling .notice", "Your offer of 40.00 USD is open")
	b.shows("#offers", "40.00 USD left to sell")
	b.reads("#balances", "60.00 USD")

	link := try.Value(client.ParseOfferLink(b.text("#offers code")))
	traded := try.Value(desk.Take(t.Context(), "t1", client.Take{Offer: link, Amount: 750}))
	b.shows("#offers", "30.00 USD left to sell")
	b.shows("#activity", "Trade …"+traded.ID[len(traded.ID)-8:])
	b.screenshot("open")
	b.click(".cancel")
	b.shows("#open-offers .notice", "Cancelled: 30.00 USD is back in your balance.")
	b.reads("#balances", "7.50 EUR\n90.00 USD")
	b.reads("#activity .sum", "+30.00 USD\n+7.50 EUR\n−40.00 USD\n+100.00 USD")
	b.shows("#offers-state", "You have no open offers")
	b.screenshot("cancelled")
	n.holds(n.wallet, 9000)
}

func TestATradeInDoubtSurvivesAReloadOfThePage(t *testing.T) {
	n, b, _, _ := tradingPage(t)
	b.click("#buy summary")
	b.spends("10")
	b.shows("#deal", "8.00 EUR")
	n.signalTellers(syscall.SIGSTOP)
	b.click("#deal-confirm")
	b.shows("#buying .notice", "It is not confirmed yet. The teller")
	b.spends("10")
	b.shows("#buying .notice", "still being confirmed")
	b.reloads()
	b.shows("#doubts", "Your trade with <b>Harbour</b> is not confirmed yet")
	b.screenshot("doubt")
	n.signalTellers(syscall.SIGCONT)
	b.reads("#activity .state", "Traded\nTraded\nReceived")
	b.hides("#doubts")
	b.reads("#balances", "8.00 EUR\n90.00 USD")
}

func TestTheWalletPageKeepsTheChangeOfATake(t *testing.T) {
	n, b, desk, link := tradingPage(t)
	try.Value(desk.Reprice(t.Context(), client.Quote{Offer: "q1", Want: 500 * link.Give}))
	n.awaitPrice(link, 500*link.Give)
	b.click("#buy summary")
	b.shows("#prices", "1 EUR = 500")
	b.spends("9.99")
	b.shows("#deal", "You pay at most\n\n9.99 USD")
	b.click("#deal-confirm")
	b.shows("#buying .notice", "Traded: you paid 5.00 USD, and got 0.01 EUR.")
	b.reads("#balances", "0.01 EUR\n95.00 USD")
}
