package e2e

import (
	"path/filepath"
	"strings"
	"syscall"
	"testing"
)

func TestAnOperatorAnswersOnceItsRetiredNodeIsOff(t *testing.T) {
	// A paused node leaves its connections open, as does a machine that loses power.
	for name, signal := range map[string]syscall.Signal{"killed": syscall.SIGKILL, "paused": syscall.SIGSTOP} {
		t.Run(name, func(t *testing.T) {
			u := newUser(t)
			n := &network{user: u, dir: filepath.Join(u.home, "net")}
			n.up("--desks", "1", "--nodes-per-operator", "2", "--shards", "16")
			n.run("node", "retire", "--config", n.nodeConfig(0, 0)).exits(0)
			n.signalNode(signal, 0, 0)
			if signal == syscall.SIGSTOP {
				defer n.killNode(0, 0)
			}
			for asker := range 4 {
				operator, index := 3+asker/2, asker%2
				said := n.run("node", "status", "--config", n.nodeConfig(operator, index)).exits(0).stdout
				if strings.Contains(said, "no answer") {
					t.Errorf("node %d.%d says:\n%s", operator, index, said)
				}
			}
		})
	}
}
