package e2e

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"noterelay.example/noterelay/internal/node/admin"
	"noterelay.example/noterelay/internal/node/nodeconf"
	"noterelay.example/noterelay/internal/outlook"
	"noterelay.example/noterelay/internal/testnet/try"
)

// spoilArchive restarts a node with an archive that bears another's mark. The function that it returns undoes that.
func (n *network) spoilArchive(operator, index int) (mend func()) {
	n.Helper()
	config := n.nodeConfig(operator, index)
	restartWith := func(archive string) {
		n.killNode(operator, index)
		settings := try.Value(nodeconf.Load(config))
		settings.Archive = archive
		try.OK(n.T, settings.Save(config))
		n.run("dev", "start", "--dir", n.dir, "--operator", strconv.Itoa(operator), "--node", strconv.Itoa(index)).exits(0)
		eventually(n.T, "the node takes notes", func() bool { return admin.Client{Address: settings.Admin.Address}.Ready(n.Context()) == nil })
	}
	foreign := n.TempDir()
	try.OK(n.T, os.WriteFile(filepath.Join(foreign, "OWNER"), []byte("another"), 0o600))
	restartWith(foreign)
	return func() { restartWith("") }
}

func TestNoNodeIsReadyWhileItsSiblingMayLackHistory(t *testing.T) {
	u := newUser(t)
	n := &network{user: u, dir: filepath.Join(u.home, "net")}
	n.up("--desks", "1", "--tellers", "0", "--operators", "3", "--nodes-per-operator", "2", "--shards", "16")
	ready := func(flags ...string) result {
		return n.run(append([]string{"node", "ready", "--config", n.nodeConfig(0, 0)}, flags...)...)
	}
	mend := n.spoilArchive(0, 1)
	eventually(t, "it names the sibling's archive", func() bool {
		return strings.Contains(ready("--timeout", "0").exits(1).stderr, "another node of this operator owes history")
	})
	mend()
	ready().exits(0)
	n.killNode(0, 1)
	ready("--timeout", "0").exits(1)
}

func TestNoToolCountsAFailingArchiveAsACopy(t *testing.T) {
	n := newNetwork(t)
	mayRestart := func() result { return n.run("node", "may-restart", "--config", n.nodeConfig(2, 0)) }
	n.spoilArchive(4, 0)
	eventually(t, "three whole copies are enough", func() bool { return mayRestart().status == 0 })

	n.spoilArchive(3, 0)
	handover := n.propose("fjord", "2")
	for _, ask := range []func() result{mayRestart, func() result { return handover.sign(0) }} {
		eventually(t, "it refuses for the history's sake", func() bool { return strings.Contains(ask().exits(1).stderr, "all the history") })
	}
	eventually(t, "a stolen key can be replaced", func() bool {
		return n.run("seat", "sign", "--config", n.nodeConfig(0, 0), "--handover", handover.file, "--expect", handover.id, "--risk-history").status == 0
	})
	eventually(t, "a recovery names them", func() bool {
		return strings.Contains(n.run("node", "recover", "--config", n.nodeConfig(0, 0)).stdout, "there: 3 (operator-3), 4 (operator-4)")
	})
}

func TestCheckupFindsThatThereIsNoMajority(t *testing.T) {
	n := newNetwork(t)
	n.split(0, 1, 2, 3, 4)
	n.run("checkup", "--network", n.networkFile(), "--token", "net/token").finds("There is no majority")
}

func TestAGuardLooksAtTheArchivesBeforeItCountsOnThem(t *testing.T) {
	n := newNetwork(t)
	for _, operator := range []int{3, 4} {
		owner := filepath.Join(filepath.Dir(n.nodeConfig(operator, 0)), "data", "archive", "OWNER")
		eventually(t, "the node has checked its archive", func() bool { return n.library().Status(t.Context()).Operators[operator].Copy == outlook.Unchecked })
		try.OK(t, os.WriteFile(owner, []byte("another"), 0o600))
	}
	n.run("node", "may-restart", "--config", n.nodeConfig(2, 0)).exits(1)
	n.run("node", "ready", "--config", n.nodeConfig(4, 0), "--timeout", "0").exits(1)
}
