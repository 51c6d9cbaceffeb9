package e2e

import "testing"

func TestARecallBringsTheMoneyBackByTheCommandAndThroughARunningDesk(t *testing.T) {
	n := newNetwork(t)
	n.amend([]string{"--claim-period", "1s"})
	n.killTellers() // which read the roster as they start
	n.startTellers()
	desk, nobody := n.desk(0), n.newWallet("nobody.key")
	n.payWallet(0, 10)
	n.fund(desk, 10)
	recall := func(payer, id string) {
		n.startTransfer("pay", payer, nobody, 4, "--id", id).wait().exits(0)
		n.awaitFate(payer, id, "unclaimed")
		n.holds(payer, 6)
		eventually(t, "the period has passed", func() bool {
			return object[map[string]any](n.client("recall", "--key", payer, "--id", id))["outcome"] != "refused"
		})
		n.client("recall", "--key", payer, "--id", id).exits(0)
		n.awaitFate(payer, id, "returned")
	}
	for _, payer := range []string{n.wallet, desk} {
		recall(payer, "gift")
		n.collects(payer, 10)
	}
	n.startDesk(desk) // so the command calls its API
	recall(desk, "bonus")
	n.awaitBalance(desk, 10)
	n.awaitBalance(nobody, 0)
}
