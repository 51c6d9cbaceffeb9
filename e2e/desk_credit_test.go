package e2e

import "testing"

func TestARecoveredDeskSpendsNoDepositUntilItIsToldWhomToCredit(t *testing.T) {
	n := newNetwork(t)
	n.client("desk", "protect", "--key", n.desk(0), "--recovery", "desk.recovery").exits(0)
	n.client("desk", "recover", "--recovery", "desk.recovery", "--out", "new.key").exits(0)
	n.client("receive", "--key", "new.key").exits(2, "--credit-from")

	deposit := n.transfer("send", n.wallet, "new.key", 100)
	n.sub("desk", "run", "--key", "new.key").exits(2, "--credit-from")
	sameNotes(t, n.inbox("new.key"), deposit)

	n.client("receive", "--key", "new.key", "--credit-from", n.address(n.wallet)).exits(0)
	n.holds("new.key", 100)
	n.startDesk("new.key")
	n.sub("desk", "stop", "--key", "new.key").exits(0)
}
