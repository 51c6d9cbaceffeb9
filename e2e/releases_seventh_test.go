package e2e

import (
	"encoding/json"
	"fmt"
	"os"

	"noterelay.example/noterelay/internal/testnet/try"
)

// What the seventh release's story adds to the sixth's. Its nodes also run three loops.

const dealer = "dealer.key" // a wallet that has bought euros, and offers some of them again

// A take is a trade that a release saved.
type take struct {
	Key, ID, Link, Pay string
	Dealt              dealt
}

func (c *cooperative) take(t take) dealt {
	c.Helper()
	return object[dealt](c.client("take", t.Link, "--key", t.Key, "--pay", t.Pay, "--id", t.ID).exits(0))
}

func (c *cooperative) offerFor(key, id, give, price string) result {
	return c.client("offer", "--key", key, "--id", id, "--give", give, "--for", price, "--expires", "167h")
}

// trade leaves the shop and a wallet with an offer each, and the shop with one that it has cancelled.
func (c *cooperative) trade() {
	c.run("keygen", "--out", dealer).exits(0)
	c.deal("pay", "wages-7", payroll, dealer, 400)
	c.awaitBalance(dealer, 400)
	c.client("send", "--key", treasurysBank, "--to", c.address(shop), "--amount", "1000", "--asset", "EUR").exits(0)
	c.takes(shop)

	c.offerFor(shop, "q1", "EUR=800", "USD=1000").exits(0)
	takes := []take{{Key: dealer, ID: "t1", Link: c.quoted(dealer, shop, "1000"), Pay: "100"}}
	takes[0].Dealt = c.take(takes[0])
	c.client("reprice", "--key", shop, "--id", "q1", "--for", "1600").exits(0)
	for _, key := range []string{dealer, payroll} {
		later := take{Key: key, ID: "t2", Link: c.quoted(key, shop, "1600"), Pay: "100"}
		later.Dealt = c.take(later)
		takes = append(takes, later)
	}
	c.client("take", takes[0].Link, "--key", dealer, "--pay", "100", "--id", "too-late").exits(3)
	try.OK(c.T, os.WriteFile(c.path("takes.json"), try.Value(json.MarshalIndent(takes, "", " ")), 0o600))

	c.offerFor(shop, "q2", "EUR=100", "USD=200").exits(0)
	c.client("cancel", "--key", shop, "--id", "q2").exits(0)
	c.offerFor(dealer, "w1", "EUR=30", "USD=90").exits(0)
}

// endTheSeventhReleasesTrades repeats the takes, ends the offers, and brings all euros to the shop.
// It returns the dollars that the payroll desk had spent on them.
func (c *cooperative) endTheSeventhReleasesTrades() (paid uint64) {
	var takes []take
	try.OK(c.T, json.Unmarshal([]byte(readText(c.T, c.path("takes.json"))), &takes))
	equal(c.T, "the stored takes", len(takes), 3)
	for _, t := range takes {
		equal(c.T, fmt.Sprint("the repeat of ", t.Key, "'s ", t.ID), c.take(t), t.Dealt)
	}
	c.client("take", takes[0].Link, "--key", dealer, "--pay", "100", "--id", "too-late").exits(3)

	// The open offers may have expired since they were recorded, which releases the same money.
	for key, ids := range map[string][]string{shop: {"q1", "q2"}, dealer: {"w1"}} {
		for _, id := range ids {
			c.client("cancel", "--key", key, "--id", id).exits(0)
		}
	}
	c.awaitHoldings(dealer, 80+50, 200)
	for key, euros := range map[string]string{dealer: "130", payroll: "50"} {
		c.client("pay", "--key", key, "--to", c.address(shop), "--amount", euros, "--asset", "EUR").exits(0)
	}
	c.walletsSpend("all", map[string]uint64{dealer: 200})
	return 400 + 100
}
