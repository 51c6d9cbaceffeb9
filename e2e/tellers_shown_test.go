package e2e

import (
	"strings"
	"testing"

	"noterelay.example/noterelay/internal/outlook"
)

func TestStatusAndTheLivePageShowATellerThatHasStopped(t *testing.T) {
	n := newNetwork(t)
	b := n.livePage(0)
	slow := func() (count int) {
		answer := object[struct{ Tellers []outlook.Teller }](n.statusText("--json").exits(0))
		equal(t, "the tellers listed", len(answer.Tellers), 2)
		for _, teller := range answer.Tellers {
			if teller.Slow {
				count++
			}
		}
		return count
	}
	n.fund(n.desk(0), 100)
	n.killTellers()
	n.transfer("pay", n.desk(0), n.wallet, 100)

	eventually(t, "the wallet's teller is called slow, and no other", func() bool { return slow() == 1 })
	n.statusSays("1 of 2 are stopped or behind")
	b.shows("#verdict", "1 of 2 tellers are stopped or behind")
	b.shows("#tellers .slow", "teller ")
	equal(t, "the tellers have a row of their own", eval[bool](b,
		`document.querySelector("#tellers").offsetWidth === document.querySelector("#operators").offsetWidth`), true)
	n.kill(1)
	n.restart(1) // which counts from its start, and must not hide the wait
	equal(t, "slow tellers after a node's restart", slow(), 1)

	n.startHost(n.tellers())
	n.awaitBalance(n.wallet, 100)
	eventually(t, "no teller is called slow", func() bool { return slow() == 0 })
	b.until("the page calls none slow", func() bool { return !strings.Contains(b.text("#verdict"), "tellers") })
}
