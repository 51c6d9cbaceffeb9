package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"noterelay.example/noterelay/internal/testnet/try"
)

const treasurysBank = "net/bank.key"

// recordWithTellers is the story of the releases that have tellers and archives.
func (c *cooperative) recordWithTellers() {
	layout := []string{"--desks", "3", "--tellers", "2", "--shards", "16", "--hot-window-s", "2"}
	if c.since(seventhRelease) {
		layout = append(layout, "--loops", "3")
	}
	c.up(layout...)
	if c.release == sixthRelease {
		c.shrinkMailboxes()
	}
	for _, key := range wallets {
		c.run("keygen", "--out", key).exits(0)
	}
	c.givePageItsKey()
	for _, d := range []deal{
		{Command: "send", ID: "deposit-1", From: treasurysBank, To: payroll, Amount: 10_000},
		{Command: "send", ID: "deposit-2", From: treasurysBank, To: shop, Amount: 5000},
		{Command: "send", ID: "deposit-3", From: treasurysBank, To: leaver, Amount: 3000},
		{Command: "pay", ID: "wages-1", From: payroll, To: "alice.key", Amount: 1000},
		{Command: "pay", ID: "wages-2", From: payroll, To: onPage, Amount: 800},
		{Command: "pay", ID: "wages-3", From: leaver, To: "dave.key", Amount: 500},
		{Command: "pay", ID: "wages-4", From: payroll, To: "carol.key", Amount: 70},
		{Command: "pay", ID: "payout-1", From: shop, To: treasurysBank, Amount: 400},
		{Command: "pay", ID: "cash-out", From: "alice.key", To: treasurysBank, Amount: 150},
		{Command: "pay", ID: "order-1", From: "alice.key", To: shop, Amount: 200},
		{Command: "pay", ID: "order-2", From: onPage, To: shop, Amount: 100},
	} {
		c.deal(d.Command, d.ID, d.From, d.To, d.Amount)
		c.takes(d.To)
	}
	c.client("pay", "--key", "dave.key", "--request", c.keepRequest("lamp", "80")).exits(0)
	c.takes(shop)
	c.atTill("refund", "lamp", "--id", "refund-1", "--amount", "30").exits(0)
	c.sub("teller", "control", "--key", c.tellers(), "--wallet", c.address("carol.key"), "--freeze").exits(0)
	c.deal("pay", "gift", "alice.key", "erin.key", 40)
	for range 70 { // operators archive only longer chains
		c.transfer("pay", payroll, "alice.key", 1)
	}
	c.closeWith([]string{payroll, shop, leaver}).exits(0)
	c.leaverLeaves()
	c.sub("desk", "recover", "--recovery", "net/desks/0.recovery", "--out", "recovered.key").exits(0)
	try.OK(c.T, os.Rename(c.path("recovered.key"), c.path(payroll)))
	c.collect(payroll, "--credit-from", "none")
	if c.since(seventhRelease) {
		c.trade()
	}
	for operator := range 5 {
		eventually(c.T, "the operator has an archive", func() bool { return len(c.archivedAt(operator)) > 0 })
	}
	time.Sleep(10 * time.Second) // the stores drop their copies some windows later

	c.deal("pay", "order-3", "alice.key", shop, 50)
	c.deal("send", "deposit-4", treasurysBank, shop, 700)
	c.deal("pay", "move-1", payroll, shop, 250)
	c.deal("pay", "payout-2", shop, treasurysBank, 90)
	if c.since(sixthRelease) {
		c.payFromBothSources()
		c.keepRequest("chair", "25", "--expires", "2160h")
	}
	if c.release == sixthRelease { // later ones send such payments back
		c.overfillAMailbox()
	}
	c.killTellers()
	c.deal("pay", "wages-5", payroll, "bob.key", 60)
	c.store()
}

func (c *cooperative) archivedAt(operator int) []string {
	return try.Value(filepath.Glob(c.path(fmt.Sprintf("net/operators/%d/*/data/archive/*", operator))))
}

func TestTheDataOfEachReleaseWithTellersOpensWhole(t *testing.T) {
	for _, release := range withTellers {
		t.Run(release, func(t *testing.T) { unpack(t, release).opensWhole() })
	}
}

func (c *cooperative) opensWhole() {
	t := c.T
	equal(t, "it has an archive", len(c.archivedAt(0)) > 0, true)
	c.up()
	c.visit("/network.json")
	inPage[chromedp.Void](c, "restore", readText(t, c.path("browser.json")), 2)
	c.visit("/wallet/")
	c.page.unlocks()
	c.page.shows("#balances", "7.00 USD")
	c.page.shows("#activity", "order-2")
	c.visit("/network.json")

	equal(t, "the stored deals", len(c.deals), map[string]int{fifthRelease: 17, sixthRelease: 21, seventhRelease: 22}[c.release])
	for _, d := range c.deals {
		equal(t, "the note of "+d.ID, c.write(d), d.NoteID)
	}
	c.awaitFate("alice.key", "gift", "unclaimed")
	c.atTill("refund", "lamp", "--id", "refund-1", "--amount", "30").exits(0)
	c.awaitFate(shop, "refund-1", "arrived")
	asJSON, asText := `"refunded":"30","refunded_at_most":true`, "at most 30 refunded"
	if c.since(seventhRelease) { // which knew of refunds that came back
		asJSON, asText = `"refunded":"30"}`, "  30 refunded"
	}
	for _, state := range []string{".local/state/noterelay", "standby"} {
		c.atTill("sale", "lamp", "--state", state).exits(0).prints(`"amount":"80",` + asJSON)
		c.atTill("sale", "lamp", "--state", state, "--json=false").exits(0).prints(asText)
	}
	c.startTransfer("pay", "carol.key", shop, 1).wait().exits(3, "frozen")
	c.sub("teller", "control", "--key", c.tellers(), "--wallet", c.address("carol.key"), "--thaw").exits(0)

	const deposited = 10_000 + 5000 + 3000 + 700 - 400 - 150 - 90
	var toMoreWallets uint64
	if c.since(sixthRelease) {
		toMoreWallets = c.spendTheSixthReleasesMoney()
	}
	totals := []string{"--expect", fmt.Sprint("USD=", deposited)}
	if c.since(seventhRelease) {
		toMoreWallets += c.endTheSeventhReleasesTrades()
		totals = append(totals, "--expect", "EUR=1000")
	}
	c.walletsSpend("all", map[string]uint64{
		"alice.key": 1000 - 150 - 200 - 40 + 70 - 50, onPage: 800 - 100, "bob.key": 60, "carol.key": 70, "dave.key": 500 - 80 + 30, "erin.key": 40,
	})
	atPayroll := 10_000 - 1000 - 800 - 70 - 70 + 3000 - 500 - 250 - 60 - toMoreWallets
	c.collects(payroll, atPayroll)
	c.collects(shop, deposited-atPayroll)
	c.collects(treasurysBank, 400+150+90)
	for _, key := range slices.Concat(wallets, c.tellerKeys()) {
		c.holds(key, 0, "--state", "onlooker")
	}
	c.as("net/auditor.key", "audit").exits(0)
	c.closeWith(c.desks(), totals...).exits(0)
}
