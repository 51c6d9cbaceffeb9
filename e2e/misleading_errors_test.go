package e2e

import (
	"path/filepath"
	"testing"
)

func TestReceiveLeavesATellerAlone(t *testing.T) {
	n := newNetwork(t)
	n.client("receive", "--key", n.tellerKeys()[0]).exits(2, "teller run")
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
