package e2e

import (
	"strings"
	"testing"
)

func TestARecallInAnOutageIsInDoubt(t *testing.T) {
	n := newNetwork(t)
	n.fund(n.desk(0), 10)
	n.leavesUnclaimed(n.desk(0), n.newWallet("lost.key"), 5, "gift")
	n.kill(2, 3, 4)
	n.client("recall", "--key", n.desk(0), "--id", "gift", "--timeout", "2s").exits(4, "repeat the command")
}

func TestTheBrowserClientsRecallInAnOutageIsInDoubt(t *testing.T) {
	n, b := fundedPage(t)
	nobody := n.newWallet("nobody.key")
	n.leavesUnclaimed(n.wallet, nobody, 5, "gift")
	n.kill(2, 3, 4)
	outcome, _, _ := strings.Cut(script[string](n, b, "recall", n.wallet, nobody, "gift"), " ")
	equal(t, "the recall", outcome, "in_doubt")
}
