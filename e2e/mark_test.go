package e2e

import (
	"path/filepath"
	"strings"
	"testing"
)

func (n *network) markRecovery() {
	n.Helper()
	n.markRecoveryBy(0, 1, 2)
}

func (n *network) markRecoveryBy(operators ...int) {
	n.Helper()
	var agreeing []*process
	for _, operator := range operators {
		agreeing = append(agreeing, n.start("node", "mark-recovery", "--config", n.nodeConfig(operator, 0)))
	}
	for _, p := range agreeing {
		p.wait().exits(0).prints("token revoke")
	}
}

func TestTwoOperatorsMarkNoRecovery(t *testing.T) {
	n := newNetwork(t)
	desk := n.desk(0)
	n.fund(desk, 10)
	for operator := range 2 {
		n.run("node", "mark-recovery", "--config", n.nodeConfig(operator, 0), "--timeout", "1s").
			exits(1, "Nothing is marked yet")
	}
	n.transfer("pay", desk, n.wallet, 1)
}

func TestThreeOperatorsMarkARecoveryWhileTheOthersAreDown(t *testing.T) {
	n := newNetwork(t)
	desk := n.desk(0)
	n.fund(desk, 10)
	n.kill(3, 4)
	n.markRecovery()
	n.client("pay", "--key", desk, "--to", n.address(n.wallet), "--amount", "1", "--asset", "USD").exits(3, "reconcile")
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

func TestAStandbyIsUnhealthyWhileItsTellerAwaitsReconciling(t *testing.T) {
	n := newNetwork(t)
	n.payWallet(0, 10)
	n.awaitBalance(n.wallet, 10)
	n.killTellers()
	host := n.startHost(n.tellers())
	n.markRecovery()
	keys := n.tellerKeys()
	eventually(t, "its health says so", func() bool { return host.has("unreconciled") == len(keys) })
	for _, key := range keys {
		n.client("reconcile", "--key", key).exits(0)
	}
	eventually(t, "it goes on", func() bool { return host.has("standing by")+host.has("active") == len(keys) })
}
