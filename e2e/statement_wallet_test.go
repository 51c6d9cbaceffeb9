package e2e

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestAWalletsStatementIsTheSameBeforeAndAfterItsAdvicesAreConsumed(t *testing.T) {
	n := newNetwork(t)
	payroll, shop := n.desk(0), n.desk(1)
	n.fund(payroll, 1000)
	n.transfer("pay", payroll, n.wallet, 300, "--memo", "wages")
	n.awaitBalance(n.wallet, 300)
	for _, state := range []string{"phone", "laptop"} {
		n.transfer("pay", n.wallet, shop, 70, "--id", "basket", "--memo", "one lamp", "--state", state)
	}
	n.client("pay", "--key", n.wallet, "--to", n.address(shop), "--asset", "USD", "--amount", "231").exits(3)

	for _, waiting := range []bool{true, false} {
		for _, flags := range [][]string{nil, {"--state", "new"}} {
			var got []string
			for _, row := range objects[struct {
				statementRow
				Waiting bool
			}](t, n.client("statement", append(flags, "--key", n.wallet)...).exits(0).stdout) {
				got = append(got, fmt.Sprint(row.Kind, " ", row.Amount, " ", row.Memo))
				equal(t, "its advice waits", row.Waiting, waiting)
			}
			equal(t, "the statement", strings.Join(got, ", "), "received 300 wages, paid 70 one lamp, refused 231 ")
		}
		n.client("receive", "--key", n.wallet).exits(0)
	}
}

func TestAWalletsStatementThatOutlastsAnOutageHasItsWaitingAdvices(t *testing.T) {
	n := newNetwork(t)
	n.fund(n.desk(0), 1000)
	n.transfer("pay", n.desk(0), n.wallet, 300)
	n.awaitBalance(n.wallet, 300)
	n.kill(0, 1, 2)
	reading := n.startClient("statement", "--key", n.wallet, "--state", "new")
	time.Sleep(time.Second) // it finds no majority
	n.restart(0, 1, 2)
	equal(t, "its rows", len(objects[statementRow](t, reading.wait().exits(0).stdout)), 1)
}
