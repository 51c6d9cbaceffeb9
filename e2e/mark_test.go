package e2e

import "testing"

func TestAnAdministratorMarksARecoveryOnlyWithAMajority(t *testing.T) {
	n := newNetwork(t)
	mark := func() result { return n.run("node", "mark-recovery", "--config", n.nodeConfig(0, 0)) }
	n.kill(3, 4)
	var marked result
	eventually(t, "a majority saves the mark", func() bool {
		marked = mark()
		return marked.status == 0
	})
	marked.prints("token revoke")
	n.kill(2)
	mark().exits(1, "Repeat this")
}
