package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"noterelay.example/noterelay/internal/testnet/try"
)

// What the sixth release's story adds to the fifth's.

const (
	twoSources = "both.key"   // a wallet with an account and a balance of its own
	friend     = "friend.key" // a lone key that credits that wallet's own money
	overfull   = "full.key"   // a wallet whose teller omitted advices, and holds a statement
	cents      = 600          // how many payments of a cent that wallet got
)

func (c *cooperative) shrinkMailboxes() {
	c.down()
	for _, path := range try.Value(filepath.Glob(c.path("net/operators/*/*/node.toml"))) {
		text := regexp.MustCompile(`(?m)^mailbox_quota = .*`).ReplaceAllString(readText(c.T, path), "mailbox_quota = 200000")
		try.OK(c.T, os.WriteFile(path, []byte(text+"\n"), 0o600))
	}
	c.up()
}

// keepRequest has the shop ask for an amount, and keeps the link in a file.
func (c *cooperative) keepRequest(reference, amount string, flags ...string) string {
	link := c.request(reference, amount, flags...)
	try.OK(c.T, os.WriteFile(c.path(reference+".link"), []byte(link), 0o600))
	return link
}

func (c *cooperative) payFromBothSources() {
	for _, key := range []string{twoSources, friend} {
		c.run("keygen", "--out", key).exits(0)
	}
	c.mint(twoSources, 100)
	if c.release == sixthRelease { // which chose the source by itself
		ownPayers.Delete(c.payerName(twoSources))
	}
	c.deal("pay", "own-1", twoSources, friend, 60)
	ownPayers.Delete(c.payerName(twoSources))
	c.collects(friend, 60, "--credit-from", c.address(twoSources))
	c.deal("pay", "wages-6", payroll, twoSources, 300)
	c.awaitBalance(twoSources, 40+300)
	c.deal("pay", "account-1", twoSources, shop, 200)
	c.deal("pay", "account-2", twoSources, shop, 70)
}

func (c *cooperative) overfillAMailbox() {
	c.run("keygen", "--out", overfull).exits(0)
	to := c.address(overfull)
	for run := range cents / 50 {
		var rows strings.Builder
		for row := range 50 {
			fmt.Fprintf(&rows, "cent-%d-%d,%s,1,USD\n", run, row, to)
		}
		try.OK(c.T, os.WriteFile(c.path("cents.csv"), []byte("id,to,amount,asset\n"+rows.String()), 0o600))
		c.client("pay", "--key", payroll, "--file", "cents.csv").exits(0)
		c.awaitFate(payroll, fmt.Sprintf("cent-%d-49", run), "unclaimed")
	}
}

// spendTheSixthReleasesMoney has the added wallets pay the shop, and returns what the payroll desk had paid them.
func (c *cooperative) spendTheSixthReleasesMoney() (paid uint64) {
	c.atTill("sale", "chair").exits(1, "no payment")
	c.client("pay", "--key", "dave.key", "--request", readText(c.T, c.path("lamp.link"))).exits(0) // paid in time, so it stays paid

	c.holds(twoSources, 40+30)
	c.collects(friend, 60)
	c.write(deal{Command: "pay", ID: "all", From: twoSources, To: shop, Amount: 30})

	if c.release != sixthRelease {
		return 300
	}
	c.collects(overfull, cents)
	c.walletsSpend("all", map[string]uint64{overfull: cents})
	return 300 + cents
}
