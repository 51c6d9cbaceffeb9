package e2e

import (
	"archive/zip"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"noterelay.example/noterelay/internal/devnet"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestTheMoneyOfEveryReleaseAddsUpAfterTheUpgrade(t *testing.T) {
	for _, release := range releases {
		t.Run(release, func(t *testing.T) {
			c := unpack(t, release)
			c.up()
			c.openPage()
			if !c.hasDebts() {
				c.carryOver()
			}
			c.repeatEveryDeal()
			c.drain()
			c.walletsSpendAll()
			c.repeatEveryDeal()
			const deposited = 10_000 + 5000 + 3000 + 700 - 400                                             // less the one payout that the bank took
			eventually(t, "all money is back at the desks", func() bool { return c.drain() >= deposited }) // a bounce takes a while
			equal(t, "what the desks hold", c.drain(), deposited)
			c.as("net/auditor.key", "audit").exits(0)
		})
	}
}

// unpack lays out what a release wrote, as on new machines: with other ports, and no write counters.
func unpack(t *testing.T, release string) *cooperative {
	u := newUser(t)
	c := &cooperative{network: &network{user: u, dir: filepath.Join(u.home, "net")}, release: release, page: newBrowser(t)}
	packed := try.Value(zip.OpenReader("../testdata/releases/" + release + ".zip"))
	try.OK(t, os.CopyFS(u.home, packed))
	try.OK(t, packed.Close())
	try.OK(t, json.Unmarshal([]byte(readText(t, c.path("deals.json"))), &c.deals))
	counters, moved := t.TempDir(), map[string]string{}
	for _, path := range append(try.Value(filepath.Glob(c.path("net/operators/*/*/node.toml"))), c.path("net/network.toml")) {
		text := regexp.MustCompile(`127\.0\.0\.1:\d+`).ReplaceAllStringFunc(readText(t, path), func(address string) string {
			if moved[address] == "" {
				moved[address] = try.Value(devnet.FreeAddresses(t.Context(), 1))[0]
			}
			return moved[address]
		})
		try.OK(t, os.WriteFile(path, []byte(strings.Replace(text, "runtime = ''", "runtime = '"+counters+"'", 1)+"\n"), 0o600))
	}
	return c
}

// openPage has today's page open the key that the release's page stored.
func (c *cooperative) openPage() {
	c.visit("/network.json")
	inPage[chromedp.Void](c, "restore", readText(c.T, c.path("browser.json")))
	c.visit("/wallet/")
	if c.since("b39d9fb") {
		c.page.unlocks()
	} else {
		c.page.opens("encrypt", "", "")
	}
	c.page.shows("#address", c.address(onPage))
	c.page.shows("#balances", "7.00 USD")
	c.page.shows("#activity", "order-2") // a memo, which only the store has
	c.visit("/network.json")
}

func (c *cooperative) desks() []string {
	if c.hasHeirs() {
		return []string{payroll, shop}
	}
	return []string{payroll, shop, leaver}
}

// carryOver takes the manual's steps for the first release, which recorded no debts.
func (c *cooperative) carryOver() {
	c.run("network", "trust", "--network", "net/network.toml", "--account", "net/treasury.toml").exits(0)
	c.down()
	c.up()
	var tallies []string
	for i, desk := range c.desks() {
		c.client("desk", "protect", "--key", desk, "--recovery", fmt.Sprint(i, ".recovery")).exits(0)
		c.collect(desk, "--credit-from", c.address(bank))
		tallies = append(tallies, fmt.Sprint(i, ".tally"))
		c.as(desk, "desk tally", "--out", tallies[i]).exits(0)
	}
	for _, desk := range c.desks() {
		c.as(desk, "desk carry-over", tallies...).exits(0)
	}
}

func (c *cooperative) repeatEveryDeal() {
	equal(c.T, "the stored deals", len(c.deals), 18)
	for _, d := range c.deals {
		equal(c.T, "the note of "+d.ID, c.write(d), d.NoteID)
	}
}

// drain has everyone empty their mailboxes until no note waits, also after the moment that a committed payment takes to arrive.
// Some turn down what the release paid them, so today's program must take back payouts, and the payments of a desk that has left.
// It returns what the desks then hold.
func (c *cooperative) drain() (held uint64) {
	c.Helper()
	refusers := []string{"bob.key", "carol.key", "erin.key", bank}
	keys := slices.Concat(refusers, c.desks(), []string{"alice.key", "dave.key", onPage})
	waiting := map[string]string{}
	defer func() { equal(c.T, "the notes that wait", fmt.Sprint(waiting), "map[]") }()
	quietRounds := 0
	eventually(c.T, "no note waits", func() bool {
		quietRounds++
		clear(waiting)
		for _, key := range keys {
			inbox := c.client("inbox", "--key", key, "--state", "onlooker").exits(0)
			notes := inbox.stdout + inbox.stderr // which tells of bounces
			if notes == "" {
				continue
			}
			waiting[key], quietRounds = notes, 0
			if slices.Contains(refusers, key) {
				c.turnsDown(key)
			} else {
				c.collect(key)
			}
		}
		return quietRounds >= 3
	})
	for _, desk := range c.desks() {
		dollars, _ := c.balance(desk, "--state", "onlooker")
		held += dollars
	}
	return held
}

func (c *cooperative) walletsSpendAll() {
	has := map[string]uint64{"alice.key": 1000 - 200 + 300 - 50, "dave.key": 500, onPage: 800 - 100, "bob.key": 0, "carol.key": 0, "erin.key": 0}
	if !c.hasDebts() {
		has["alice.key"] += 50 // no desk backed order-3, so it came back
	}
	for key, dollars := range has {
		c.holds(key, dollars)
		if dollars > 0 {
			c.write(deal{Command: "pay", ID: "all", From: key, To: shop, Amount: dollars})
		}
	}
	c.drain()
	for key := range has {
		c.holds(key, 0)
	}
}
