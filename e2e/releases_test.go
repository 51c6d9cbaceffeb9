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

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/devnet"
	"noterelay.example/noterelay/internal/testnet/try"
)

// The payroll desk is upgraded first, and wallets shop before the others are.
func TestTheMoneyOfEveryReleaseAddsUpAfterTheUpgrade(t *testing.T) {
	for _, release := range releases {
		t.Run(release, func(t *testing.T) {
			c := unpack(t, release)
			c.up("--tellers", "2")
			c.nameBanks(bank)
			c.openPage()
			c.repeatEveryDeal()
			has := map[string]uint64{"alice.key": 1000 - 200 - 50, onPage: 800 - 100, "bob.key": 60}
			sweep := func(desk string) { c.collect(desk) }
			if !c.hasDebts() {
				has["alice.key"] += 50 // no desk backed order-3, so it comes back
				has["carol.key"] = 70  // and she could not turn this down
				tallies := c.tally()
				sweep = func(desk string) { c.as(desk, "desk carry-over", tallies...).exits(0) }
			}

			sweep(payroll)
			c.walletsSpend("first", has)
			c.refusesACent("alice.key", "too early")
			for _, desk := range c.desks()[1:] {
				sweep(desk)
			}
			c.walletsSpend("second", map[string]uint64{"alice.key": 300, "dave.key": 500, "erin.key": 40})

			const deposited = 10_000 + 5000 + 3000 + 700 - 400 // less the one payout that the bank took
			if !c.since("04f6aac") {
				c.takeBackUncollectedPayouts()
			}
			eventually(t, "all money is back at the desks", func() bool { return c.drain() >= deposited }) // a bounce takes a while
			c.repeatEveryDeal()
			equal(t, "what the desks hold", c.drain(), deposited)
			for _, key := range slices.Concat(wallets, c.tellerKeys()) {
				c.holds(key, 0, "--state", "onlooker")
			}
			for _, key := range wallets {
				c.refusesACent(key, "one more")
				for _, row := range objects[map[string]any](t, c.client("statement", "--key", key, "--balances").exits(0).stdout) {
					if row["kind"] == "closing" {
						equal(t, "the closing balance of "+key, row["amount"], "0")
					}
				}
			}
			for _, desk := range c.desks() {
				c.client("desk", "suspense", "--key", desk).exits(0, "Nothing is in suspense")
			}
			c.total().prints(fmt.Sprintf(`"total":"%d"`, deposited))
			c.as("net/auditor.key", "audit").exits(0)
			c.closeWith(c.desks(), "--expect", fmt.Sprint("USD=", deposited)).exits(0)
		})
	}
}

var wallets = []string{"alice.key", "bob.key", "carol.key", "dave.key", "erin.key", onPage}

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
	c.page.shows("body", "7.00 USD")     // on its way, or still its own
	c.page.shows("#activity", "order-2") // a memo, which only the store has
	c.visit("/network.json")
}

func (c *cooperative) desks() []string {
	if c.hasHeirs() {
		return []string{payroll, shop}
	}
	return []string{payroll, shop, leaver}
}

func (c *cooperative) nameBanks(keys ...string) {
	proposal, approvals := []string{"--out", "banks.change"}, []string{"--change", "banks.change"}
	for _, key := range keys {
		c.run("account", "card", "--role", "bank", "--name", strings.TrimSuffix(key, ".key"), "--key", key, "--out", key+".card").exits(0)
		proposal = append(proposal, "--add", key+".card")
	}
	c.as(payroll, "account propose", proposal...).exits(0)
	for _, desk := range c.desks() {
		c.as(desk, "account sign", "--change", "banks.change", "--out", desk+".approval").exits(0)
		approvals = append(approvals, desk+".approval")
	}
	c.as(payroll, "account apply", approvals...).exits(0)
}

// tally takes the manual's steps for the first release, which recorded no debts, up to the carry-over.
func (c *cooperative) tally() (tallies []string) {
	for i, desk := range c.desks() {
		c.client("desk", "protect", "--key", desk, "--recovery", fmt.Sprint(i, ".recovery")).exits(0)
		c.collect(desk, "--credit-from", c.address(bank))
		tallies = append(tallies, fmt.Sprint(i, ".tally"))
		c.as(desk, "desk tally", "--out", tallies[i]).exits(0)
	}
	return tallies
}

// takeBackUncollectedPayouts settles those of the first two releases, which the bank can no longer turn down.
func (c *cooperative) takeBackUncollectedPayouts() {
	for desk, amount := range map[string]int{shop: 90, leaver: 30} {
		entry := object[client.SuspenseEntry](c.client("desk", "suspense", "--key", desk).exits(0))
		owed := amount
		if desk == shop && c.hasDebts() {
			owed += 400 // which the bank has collected, so that part is dismissed
		}
		equal(c.T, "the entry", fmt.Sprint(entry.Cause, entry.Amount), fmt.Sprint("bank", owed))
		c.client("desk", "suspense", "--key", desk, "--settle", entry.ID, "--to", "balance", "--amount", fmt.Sprint(amount)).exits(0)
	}
}

func (c *cooperative) repeatEveryDeal() {
	equal(c.T, "the stored deals", len(c.deals), 18)
	for _, d := range c.deals {
		equal(c.T, "the note of "+d.ID, c.write(d), d.NoteID)
	}
}

// drain has everyone empty their mailboxes until no note waits, also after the moment that a committed payment takes to arrive.
// The bank turns down what the release paid it, so today's program must take back payouts, also of a desk that has left.
// It returns what the desks then hold.
func (c *cooperative) drain() (held uint64) {
	c.Helper()
	keys := slices.Concat([]string{bank}, c.desks(), wallets)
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
			if key == bank {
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

// walletsSpend has each pay the shop all that it has, which must be so much.
func (c *cooperative) walletsSpend(id string, has map[string]uint64) {
	c.Helper()
	for key, dollars := range has {
		eventually(c.T, fmt.Sprint(key, " has ", dollars, " at its teller"), func() bool {
			accounts := object[struct {
				Accounts []struct{ Balances map[string]string }
			}](c.client("balance", "--key", key).exits(0)).Accounts
			return len(accounts) == 1 && accounts[0].Balances["USD"] == fmt.Sprint(dollars)
		})
		c.holds(key, dollars)
		c.write(deal{Command: "pay", ID: id, From: key, To: shop, Amount: dollars})
	}
}

func (c *cooperative) refusesACent(wallet, id string) {
	c.Helper()
	c.startTransfer("pay", wallet, shop, 1, "--id", id).wait().exits(3)
}
