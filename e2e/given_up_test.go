package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"noterelay.example/noterelay/internal/testnet/try"
)

func TestADiskThatARecoveryGaveUpBringsBackNoPayment(t *testing.T) {
	n := newNetwork(t)
	all, payer, payee := []int{0, 1, 2, 3, 4}, n.desk(0), n.desk(1)
	folder := func(operator int) string { return filepath.Dir(n.nodeConfig(operator, 0)) }
	data := func(operator int) string { return filepath.Join(folder(operator), "data") }
	erased := func(operator int) bool {
		return strings.Contains(readText(t, filepath.Join(folder(operator), "node.log")), "erased old copies")
	}
	n.deposit(payer, 500)
	n.killTellers()
	n.down() // so that all five have the deposit
	n.restart(all...)
	n.awaitVoters(all...)
	n.kill(3, 4)
	for range 3 {
		n.transfer("pay", payer, payee, 1)
	}
	eventually(t, "the notes arrive", func() bool { return len(n.inbox(payee)) == 3 })
	n.kill(0, 1, 2)
	for operator := range 3 {
		try.OK(t, os.Rename(data(operator), data(operator)+".lost"))
	}
	n.restart(all...)
	n.recoverOrMark()
	n.awaitVoters(all...)
	n.client("reconcile", "--key", payer).exits(0)
	n.client("reconcile", "--key", payee).exits(0)
	n.holds(payer, 500)

	n.kill(0)
	try.OK(t, os.RemoveAll(data(0)))
	try.OK(t, os.Rename(data(0)+".lost", data(0)))
	n.run("dev", "start", "--dir", n.dir, "--operator", "0").exits(0)
	paid := n.transfer("pay", payer, payee, 1)
	n.awaitVoters(all...)
	n.kill(3, 4) // so that every read counts operator 0
	n.receive(payee, paid)
	n.holds(payer, 499)
	n.holds(payee, 1)
	eventually(t, "its log says why", func() bool { return erased(0) })

	// Operators that were merely down for a mark keep their data.
	n.markRecovery()
	n.restart(3, 4)
	n.awaitVoters(all...)
	equal(t, "that they erased a copy", erased(3) || erased(4), false)
}
