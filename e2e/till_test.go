package e2e

import (
	"bytes"
	"image/png"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/makiuchi-d/gozxing"
	"github.com/makiuchi-d/gozxing/qrcode"

	"noterelay.example/noterelay/internal/testnet/try"
)

// scan reads a picture of a QR code, with a library that draws none of ours.
func scan(t *testing.T, picture []byte) string {
	t.Helper()
	bitmap := try.Value(gozxing.NewBinaryBitmapFromImage(try.Value(png.Decode(bytes.NewReader(picture)))))
	read, err := qrcode.NewQRCodeReader().Decode(bitmap, map[gozxing.DecodeHintType]any{gozxing.DecodeHintType_PURE_BARCODE: true})
	try.OK(t, err)
	return read.GetText()
}

// atTill runs one of the shop's commands about a reference.
func (n *network) atTill(command, reference string, flags ...string) result {
	return n.client(command, append(flags, "--key", n.desk(1), "--reference", reference)...)
}

// request has the shop ask for an amount, and returns the link in its QR code.
func (n *network) request(reference, amount string, flags ...string) string {
	n.Helper()
	picture := filepath.Join(n.TempDir(), "request.png")
	flags = append(flags, "--page", n.walletURL(0)) // on a slow machine the link could pass that page over
	asked := object[struct{ Link string }](n.atTill("request", reference, append(flags, "--amount", amount, "--asset", "USD", "--qr", picture)...).exits(0))
	equal(n.T, "the QR code", scan(n.T, try.Value(os.ReadFile(picture))), asked.Link)
	return asked.Link
}

func TestATillWorksWithAndWithoutARunningDesk(t *testing.T) {
	n := newNetwork(t)
	shop, other := n.desk(1), n.newWallet("other.key")
	n.payWallet(0, 100)
	n.fund(n.desk(0), 100)
	n.credits(n.desk(0), other, 100)
	for _, reference := range []string{"stopped", "running & <b>"} {
		link := n.request(reference, "30")
		n.atTill("sale", reference).exits(1, "no payment")
		n.atTill("refund", reference, "--id", reference).exits(2, "no payment")
		n.atTill("request", reference, "--amount", "12.50", "--asset", "USD").exits(2, "whole number")
		n.client("pay", "--key", n.wallet, "--request", link[:len(link)-4]).exits(2, "not all of one")
		n.client("pay", "--key", n.wallet, "--request", link, "--amount", "1").exits(2, "leave out --amount")
		for range 2 {
			n.client("pay", "--key", n.wallet, "--request", link, "--state", t.TempDir()).exits(0)
		}
		n.awaitBalance(n.wallet, 70)
		n.collects(shop, 30)
		late := object[struct{ ID string }](n.client("pay", "--key", other, "--request", link).exits(0)).ID
		eventually(t, "the second payment is back", func() bool {
			n.client("receive", "--key", shop).exits(0)
			return n.fate(other, late) == "returned"
		})
		n.awaitBalance(other, 100)
		n.atTill("request", reference, "--amount", "30", "--asset", "USD").exits(2, "paid already")

		for range 2 {
			n.atTill("refund", reference, "--id", reference, "--amount", "10").exits(0)
		}
		n.atTill("refund", reference, "--id", reference, "--amount", "11").exits(2)
		n.atTill("refund", reference, "--id", reference+" none", "--amount", "").exits(2, "whole number")
		n.atTill("refund", reference, "--id", reference+" all").exits(3, "more than was paid")
		n.atTill("refund", reference, "--id", reference+" rest", "--amount", "20").exits(0)
		type sale struct{ From, Amount, Refunded string }
		equal(t, "the sale", object[sale](n.atTill("sale", reference).exits(0)), sale{n.address(n.wallet), "30", "30"})
		n.awaitBalance(n.wallet, 100)
		if reference == "stopped" {
			n.startDesk(shop)
		}
	}
}

func TestAReplacedKeysRequestMakesNoSale(t *testing.T) {
	n := newNetwork(t)
	n.payWallet(0, 100)
	thiefs, shop := n.request("lamp", "1"), filepath.Join(t.TempDir(), "new.key")
	n.sub("desk", "recover", "--recovery", strings.TrimSuffix(n.desk(1), "key")+"recovery", "--out", shop).exits(0)
	asked := object[struct{ Link string }](n.client("request", "--key", shop, "--reference", "lamp", "--amount", "90", "--asset", "USD").exits(0))
	for _, link := range []string{thiefs, asked.Link} {
		n.client("pay", "--key", n.wallet, "--request", link).exits(0)
		eventually(t, "it has arrived", func() bool { return len(n.inbox(shop)) > 0 })
		n.client("receive", "--key", shop, "--credit-from", "none").exits(0)
	}
	equal(t, "the sale", object[struct{ Amount string }](n.client("sale", "--key", shop, "--reference", "lamp").exits(0)).Amount, "90")
	n.awaitBalance(n.wallet, 10)
}

func TestTheWalletPagePaysARequestOnceOnAPhone(t *testing.T) {
	n, b := fundedPage(t)
	b.click("#address-code summary")
	b.screenshot("address")
	eval[chromedp.Void](b, `document.querySelector("#address-code img").decode()`)
	equal(t, "the address's QR code", scan(t, act(b, chromedp.Screenshot(chromedp.CSS("#address-code img")))), n.address(n.wallet))
	b.click("#address-code summary")

	link := n.request("<b>order</b> 17", "1250")
	b.open("about:blank")
	b.open(link)
	b.unlocks()
	b.shows("#review-sum", "12.50 USD")
	b.shows("#review-to", n.address(n.desk(1)))
	b.shows("#review-memo", "<b>order</b> 17")
	b.shows("#review-signed", "It expires on")
	equal(t, "the button is on the screen", b.onScreen("#confirm"), true)
	b.screenshot("request")
	b.click("#confirm")
	b.shows("#payment .notice", "Saved")
	b.shows("#balances", "87.50 USD")
	n.client("pay", "--key", n.wallet, "--request", link).exits(0) // the same payment, by Go
	n.collects(n.desk(1), 1250)
	n.atTill("sale", "<b>order</b> 17").exits(0)

	pastes := func(link string) {
		b.fill("#to", link)
		b.click("#pay")
	}
	elsewhere := n.request("order 18", "750")
	n.client("pay", "--key", n.wallet, "--request", elsewhere).exits(0)
	b.shows("#balances", "80.00 USD")
	brief := object[struct {
		Link    string
		Expires time.Time
	}](n.atTill("request", "order 19", "--amount", "1", "--asset", "USD", "--expires", "1s").exits(0))
	eventually(t, "it has expired", func() bool { return time.Now().After(brief.Expires) })
	for text, answer := range map[string]string{
		link: "paid this request already", elsewhere: "paid this request already", brief.Link: "expired on",
		strings.Replace(link, "nrreq1.", "nrreq1.AAAA", 1): "not a payment request",
	} {
		pastes(text)
		b.shows("#payment .notice", answer)
	}

	dear := n.request("order 20", "9000")
	n.client("pay", "--key", n.wallet, "--request", dear).exits(3, "too low")
	n.payWallet(0, 2000)
	b.shows("#balances", "100.00 USD")
	act(b, chromedp.EmulateViewport(1280, 800))
	eval[chromedp.Void](b, `location.href = "`+dear+`"`) // a page that is open already takes the next try
	b.click("#confirm")
	b.shows("#balances", "10.00 USD")
	n.client("pay", "--key", n.wallet, "--request", dear).exits(0)
	n.awaitBalance(n.wallet, 1000)
}

func TestASavedRefundIsInDoubtInAnOutage(t *testing.T) {
	n := newNetwork(t)
	shop := n.desk(1)
	try.OK(t, os.WriteFile(shop, []byte("# role: desk\n"+readText(t, shop)), 0o600)) // as 'account card' marks it
	n.payWallet(0, 100)
	n.client("pay", "--key", n.wallet, "--request", n.request("lamp", "80")).exits(0)
	n.collects(shop, 80)
	n.atTill("refund", "lamp", "--id", "part", "--amount", "30").exits(0)
	n.kill(2, 3, 4)
	n.atTill("refund", "lamp", "--id", "part", "--amount", "30", "--timeout", "2s").exits(4)
	n.client("desk", "suspense", "--key", shop, "--settle", "9f2c41d07be35a68", "--to", "balance", "--timeout", "2s").exits(4)
	n.atTill("sale", "lamp", "--timeout", "2s").exits(3)
}

func TestAReplacedKeyCallsNoSaleUnpaidAndNoRepeatFailed(t *testing.T) {
	n := newNetwork(t)
	shop := n.desk(1)
	try.OK(t, os.WriteFile(shop, []byte("# role: desk\n"+readText(t, shop)), 0o600)) // as 'account card' marks it
	n.payWallet(0, 100)
	n.client("pay", "--key", n.wallet, "--request", n.request("lamp", "80")).exits(0)
	n.collects(shop, 80)
	rows := filepath.Join(t.TempDir(), "rows.csv")
	try.OK(t, os.WriteFile(rows, []byte("to,amount,asset\n"+n.address(n.wallet)+",1,USD\n"), 0o600))
	writesExit := func(status int) {
		n.atTill("refund", "lamp", "--id", "part", "--amount", "30").exits(status)
		n.client("pay", "--key", shop, "--to", n.address(n.wallet), "--amount", "1", "--asset", "USD", "--id", "tip").exits(status)
		n.client("pay", "--key", shop, "--file", rows, "--id", "run").exits(status)
	}
	writesExit(0)
	n.sub("desk", "recover", "--recovery", strings.TrimSuffix(shop, "key")+"recovery", "--out", filepath.Join(t.TempDir(), "new.key")).exits(0)
	n.atTill("sale", "lamp").exits(3, "has been replaced")
	writesExit(4)
	n.client("recall", "--key", shop, "--id", "tip").exits(4, "has been replaced")
}
