package e2e

import (
	"fmt"
	"testing"
)

// refOfRepeat repeats a deal, and returns the ref that the command prints.
func (c *cooperative) refOfRepeat(d deal, flags ...string) string {
	c.Helper()
	repeat := c.startTransfer(d.Command, d.From, d.To, d.Amount, append(flags, "--id", d.ID, "--memo", d.ID)...)
	return object[struct{ Ref string }](repeat.wait().exits(0)).Ref
}

func TestARepeatPrintsARefOnlyIfThePaymentHadOne(t *testing.T) {
	for _, release := range []string{"e5b2282", "871c664", fifthRelease} {
		t.Run(release, func(t *testing.T) {
			c := unpack(t, release)
			c.up("--tellers", "2")
			for _, state := range []string{".local/state/noterelay", "standby"} {
				for _, d := range c.deals {
					if d.ID == "wages-1" || d.ID == "order-1" {
						equal(t, d.ID+" has a ref in "+state, c.refOfRepeat(d, "--state", state) != "", c.since(fifthRelease))
					}
				}
			}
			later := deal{Command: "pay", ID: "later", From: payroll, To: shop, Amount: 1}
			ref := c.refOfRepeat(later)
			equal(t, "the length of a new payment's ref", len(ref), 32)
			equal(t, "its ref in another folder", c.refOfRepeat(later, "--state", "standby"), ref)
		})
	}
}

func TestAnOldPaymentsFateIsUnknownOnceTheDeskThatPassedItOnHasLeft(t *testing.T) {
	c := unpack(t, "b39d9fb")
	c.up("--tellers", "2")
	c.openPage()
	fates := func() string {
		return c.fate("alice.key", "order-1") + " " + inPage[string](c, "fate", c.token(), readText(t, c.path(onPage)), "order-2")
	}
	equal(t, "the fates while the desk stays", fates(), "arrived arrived")
	c.collect(payroll)
	c.collect(shop)
	c.client("account", "hand-over", "--key", payroll, "--to", c.address(shop)).exits(0)
	c.as(shop, "account propose", "--remove", c.address(payroll), "--threshold", "2", "--out", "exit.change").exits(0)
	var approvals []string
	for i, desk := range []string{shop, leaver, payroll} {
		approvals = append(approvals, fmt.Sprint(i, ".exit"))
		eventually(t, desk+" signs", func() bool {
			c.collect(shop)
			return c.as(desk, "account sign", "--change", "exit.change", "--out", approvals[i]).status == 0
		})
	}
	c.as(payroll, "account apply", append([]string{"--change", "exit.change"}, approvals...)...).exits(0)
	equal(t, "the fates", fates(), "unknown unknown")
}

// Bob has not collected his wages, unless only the silent operator knows that he has.
func TestATallyOfUncollectedPaymentsNamesAnOperatorThatDoesNotVote(t *testing.T) {
	c := unpack(t, releases[0])
	c.up("--tellers", "2")
	c.tally()
	c.kill(4)
	c.as(payroll, "desk tally", "--out", "again.tally").exits(0, "does not vote", "Tally again")
}

// Bob collects his wages only after the upgrade, so they were never in his own balance.
func TestACarryOverLeavesAWalletsOwnMoneyAlone(t *testing.T) {
	c := unpack(t, releases[0])
	c.up("--tellers", "2")
	c.nameBanks(bank)
	c.mint("bob.key", 500)
	c.as(payroll, "desk carry-over", c.tally()...).exits(0)
	c.collect(payroll)
	c.awaitBalance("bob.key", 500+60) // while the desk's message waits
	c.collects("bob.key", 500+60)
}
