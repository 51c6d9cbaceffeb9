package e2e

import (
	"encoding/csv"
	"fmt"
	"strconv"
	"strings"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet/try"
)

const untoldChange = "The balance changed with no payment on record"

// savesHistory returns the file, and what its columns add up to, in cents.
func (b *browser) savesHistory() (text string, sum int) {
	b.Helper()
	b.click("#backup summary")
	text = strings.TrimPrefix(readText(b.T, b.download("#save-history")), "\ufeff")
	cents := func(cell string) int { return try.Value(strconv.Atoi(strings.Replace(cell, ".", "", 1))) }
	for _, row := range try.Value(csv.NewReader(strings.NewReader(text)).ReadAll())[1:] {
		sum += cents(row[2]) - cents(row[3])
	}
	return text, sum
}

func TestTheSavedHistoryCountsAPaymentThatWaitedAtTheUpgrade(t *testing.T) {
	const wallet = "alice.key"
	c := unpack(t, "871c664")
	c.up("--tellers", "2")
	held, _ := c.balance(wallet)
	for _, desk := range []string{payroll, shop} {
		before := held
		c.collect(desk)
		eventually(t, "the desk has swept", func() bool {
			held, _ = c.balance(wallet)
			return held > before
		})
	}
	c.visit("/wallet/")
	b := c.page
	b.opens("restore", c.token(), c.path(wallet))
	b.shows("#balances", fmt.Sprintf("%d.%02d USD", held/100, held%100))
	b.shows("#activity", "Handed over")
	b.shows("#activity li:last-child", untoldChange)
	b.shows("#activity li:last-child", "+3.00 USD")
	text, sum := b.savesHistory()
	equal(t, "it credits the wages", strings.Contains(text, `"3.00","0.00","USD","`+untoldChange), true)
	equal(t, "the sum of the columns", sum, int(held))
}

func TestAWholeSavedHistoryHasOnlyItsPayments(t *testing.T) {
	n, b := fundedPage(t)
	b.pays("#pay", n.address(n.desk(0)), "12.50", "", "Saved")
	b.shows("#balances", "87.50 USD")
	b.shows("#activity .state", "Arrived")
	text, sum := b.savesHistory()
	equal(t, "the sum of the columns", sum, 8750)
	equal(t, "it has a further row", strings.Contains(text+b.text("#activity"), untoldChange), false)
}

func TestANewBrowserListsAnUnpaidPaymentAsItsOwnDid(t *testing.T) {
	n, b := fundedPage(t)
	b.losesWrites()
	b.enters("#pay", n.address(n.desk(0)), "40", "Order 19")
	b.click("#confirm")
	b.awaitLoss()
	b.reopensDaysLater()
	b.click("#question-no")

	other := n.restoredAt(2, n.wallet)
	other.settles(2)
	lastRow := func(b *browser) []string {
		text, _ := b.savesHistory()
		return try.Value(csv.NewReader(strings.NewReader(text)).ReadAll())[1]
	}
	want, got := lastRow(b), lastRow(other)
	equal(t, "the row", strings.Join(got, "|"), strings.Join(want, "|"))
	equal(t, "its memo", got[7], "Order 19")
}

func TestTheSavedHistoryTracesPaymentsPastTheRowsThatAreShown(t *testing.T) {
	n, b := walletPage(t)
	n.payWallet(0, 10_000)
	n.leavesUnclaimed(n.wallet, n.newWallet("nobody.key"), 5, "gift")
	writer := try.Value(n.library().OpenWriter(t.Context(), try.Value(client.LoadKey(n.wallet)), client.WriterOptions{}))
	cent := client.Payment{To: try.Value(client.ParseAddress(n.address(n.desk(0)))), Asset: "USD", Amount: 1}
	for range 50 {
		try.Value(writer.Pay(t.Context(), "", cent))
	}
	try.OK(t, writer.Close())
	b.opens("restore", n.token(), n.wallet)
	b.shows("#more-activity", "2 older")
	text, _ := b.savesHistory()
	equal(t, "the payments that it calls unclaimed", strings.Count(text, "Not collected yet"), 1)
	equal(t, "those that it calls arrived", strings.Count(text, "Arrived"), 50)
}
