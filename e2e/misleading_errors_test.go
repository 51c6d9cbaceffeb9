package e2e

import (
	"path/filepath"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestNoCommandThatTradesFencesATeller(t *testing.T) {
	n := newNetwork(t)
	teller, to := n.tellerKeys()[0], n.address(n.wallet)
	c, address := n.clientVia(0, patience), try.Value(client.ParseAddress(n.address(teller)))
	eventually(t, "the teller has joined", func() bool { return try.Value(c.IsTeller(t.Context(), address)) })
	for _, network := range []string{n.networkFile(), n.distrustful()} {
		for _, args := range [][]string{
			{"receive"}, {"pay", "--to", to, "--amount", "1", "--asset", "USD"},
			{"recall", "--id", "a"}, {"refund", "--reference", "a", "--id", "a"},
		} {
			n.client(args[0], append(args[1:], "--key", teller, "--network", network)...).exits(2, "teller run")
		}
	}
}

func TestAResumedCloseSaysThatItsTotalsAreOld(t *testing.T) {
	n := newNetwork(t)
	auditor := filepath.Join(n.dir, "auditor.key")
	n.fund(n.desk(0), 100)
	n.settle()
	n.account("close", "--key", auditor, "--wait", "0s").exits(4)
	n.fund(n.desk(0), 50)
	var closed result
	eventually(t, "every member has answered", func() bool {
		for desk := range 3 {
			n.client("receive", "--key", n.desk(desk)).exits(0)
		}
		closed = n.account("close", "--key", auditor, "--wait", "1s", "--expect", "USD=150")
		return closed.status != 4
	})
	closed.exits(1, "begun earlier")
}
