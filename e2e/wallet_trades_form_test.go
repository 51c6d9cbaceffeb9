package e2e

import (
	"strings"
	"testing"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet/try"
)

func (b *browser) valueOf(selector string) string {
	b.Helper()
	return eval[string](b, `document.querySelector("`+selector+`").value`)
}

func TestTheFormThatBuysChoosesNothingForItsUser(t *testing.T) {
	n, b, desk, link := tradingPage(t)
	long := strings.Repeat("W", 32)
	n.receive(n.desk(0), n.transfer("send", n.wallet, n.desk(0), 100_000, "--asset", long))
	try.OK(t, desk.Close())
	desk = try.Value(n.library().OpenWriter(t.Context(), try.Value(client.LoadKey(n.desk(0))), client.WriterOptions{}))
	defer func() { try.OK(t, desk.Close()) }()
	b.phone()
	b.click("#buy summary")
	b.shows("#prices", "Buy EUR")
	b.fill("#spend", "10")

	other := client.Offer{Asset: long, Amount: 100_000, For: "USD", Want: 100_000, Life: time.Hour}
	otherLink := try.Value(desk.Offer(t.Context(), "q2", other)).Link
	try.Value(desk.Cancel(t.Context(), "q1"))
	n.awaitPrice(link, other.Want)
	b.click("#ask-prices")
	b.shows("#prices", "Buy "+long)
	b.hides("#take")
	equal(t, "the amount that was meant for euros", b.valueOf("#spend"), "")

	b.fill("#offer-link", otherLink.String())
	b.shows("#take", "Review")
	equal(t, "the desk that the menu names", b.valueOf("#dealer"), "")
	b.spends("10")
	b.shows("#deal", long)
	b.screenshot("a long name") // which must fit the screen's width
	fits := `document.querySelector("#deal").scrollWidth <= document.querySelector("#deal").clientWidth`
	equal(t, "the review fits", eval[bool](b, fits), true)
}

func TestAnOffersLinkOutlastsAReload(t *testing.T) {
	n, b, _, link := tradingPage(t)
	b.follows(link.In(n.walletURL(0)))
	b.shows("#prices", "1 EUR = 1.25 USD")
	b.reloads()
	b.shows("#prices", "1 EUR = 1.25 USD")
	equal(t, "the link", b.valueOf("#offer-link"), link.String())
}

func TestTheFormCallsNoOfferOpenThatIsSoldOut(t *testing.T) {
	_, b, desk, _ := tradingPage(t)
	b.click("#sell summary")
	b.fill("#give", "40")
	b.fill("#want", "30")
	b.fill("#want-asset", "EUR")
	b.click("#offer")
	b.click("#deal-confirm")
	b.shows("#offers", "40.00 USD left to sell")
	b.shows("#selling .notice", "is open")
	link := try.Value(client.ParseOfferLink(b.text("#offers code")))
	try.Value(desk.Take(t.Context(), "t1", client.Take{Offer: link, Amount: 3000}))
	b.shows("#offers-state", "You have no open offers")
	b.hides("#selling .notice")
}
