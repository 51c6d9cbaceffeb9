package e2e

import "testing"

func TestARevocationThatNoMajorityHasSavedIsInDoubt(t *testing.T) {
	n := newNetwork(t)
	n.run("token", "issue", "--config", n.nodeConfig(0, 0), "--out", "lost").exits(0)
	n.kill(2, 3, 4)
	got := n.run("token", "revoke", "--json", "--config", n.nodeConfig(0, 0), "--token", "lost").exits(4, "no majority")
	equal(t, "operators that have not confirmed", len(object[struct{ Unconfirmed []int }](got).Unconfirmed) >= 3, true)
}
