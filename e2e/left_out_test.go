package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"noterelay.example/noterelay/internal/testnet/try"
)

// The old disk has the highest epoch, and its operator is down for the mark.
func TestADiskThatMissedARestoreAndItsMarkBringsBackNoPayment(t *testing.T) {
	n := newNetwork(t)
	all, payer, payee := []int{0, 1, 2, 3, 4}, n.desk(0), n.desk(1)
	folder := func(operator int) string { return filepath.Dir(n.nodeConfig(operator, 0)) }
	data := func(operator int) string { return filepath.Join(folder(operator), "data") }
	n.deposit(payer, 500)
	n.killTellers()
	n.down()
	for _, operator := range all {
		try.OK(t, exec.Command("cp", "-a", data(operator), data(operator)+".backup").Run())
	}
	n.restart(all...)
	for range 2 {
		n.awaitVoters(all...)
		n.kill(0)
		n.reboot(0)
		n.restart(0)
	}
	n.awaitVoters(all...)
	n.kill(3, 4)
	for range 3 {
		n.transfer("pay", payer, payee, 1)
	}
	eventually(t, "the notes arrive", func() bool { return len(n.inbox(payee)) == 3 })
	n.kill(0, 1, 2)
	for _, operator := range all {
		try.OK(t, os.Rename(data(operator), data(operator)+".lost"))
		try.OK(t, os.Rename(data(operator)+".backup", data(operator)))
	}
	n.reboot(all...)
	n.restart(all...)
	n.awaitVoters(all...)
	n.kill(0)
	n.markRecoveryBy(1, 2, 3)
	n.client("reconcile", "--key", payer).exits(0)
	n.client("reconcile", "--key", payee).exits(0)

	try.OK(t, os.RemoveAll(data(0)), os.Rename(data(0)+".lost", data(0)))
	n.reboot(0)
	n.restart(0)
	paid := n.transfer("pay", payer, payee, 1)
	eventually(t, "its log says that it erased its copies", func() bool {
		return strings.Contains(readText(t, filepath.Join(folder(0), "node.log")), "erased old copies")
	})
	n.awaitVoters(all...)
	n.kill(3, 4) // so that every read counts operator 0
	n.receive(payee, paid)
	n.holds(payer, 499)
	n.holds(payee, 1)
}
