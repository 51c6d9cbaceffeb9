package e2e

import (
	"path/filepath"
	"strings"
	"testing"
)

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

func TestANeedlessRecoveryStopsNobody(t *testing.T) {
	n := newNetwork(t)
	desk, config := n.desk(0), n.nodeConfig(0, 0)
	n.fund(desk, 10)
	n.run("node", "recover", "--config", config).exits(0).prints("node mark-recovery")
	n.transfer("pay", desk, n.wallet, 1)

	n.kill(4)
	n.awaitVoters(0, 1, 2, 3)
	agreeing := n.start("node", "recover", "--config", config)
	eventually(t, "the node has the agreement", func() bool {
		return strings.Contains(readText(t, filepath.Join(filepath.Dir(config), "node.log")), "agrees to a recovery")
	})
	n.restart(4)
	agreeing.wait().exits(0).prints("node mark-recovery")
	n.transfer("pay", desk, n.wallet, 1)
}
