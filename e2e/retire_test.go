package e2e

import (
	"bufio"
	"context"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"noterelay.example/noterelay/internal/files"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestTheLastSeedThatStaysDoesNotRetire(t *testing.T) {
	u := newUser(t)
	n := &network{user: u, dir: filepath.Join(u.home, "net")}
	n.up("--desks", "1", "--nodes-per-operator", "3", "--shards", "16")
	seeds := len(n.library().Network().Seat(0).Seeds)
	retire := func(index int) result { return n.run("node", "retire", "--config", n.nodeConfig(0, index)) }
	for index := range seeds - 1 {
		retire(index).exits(0)
	}
	retire(seeds-1).exits(1, "no other seed", "it retires too", "First add another node")
	for index := range seeds - 1 {
		n.killNode(0, index)
	}
	retire(seeds-1).exits(1, "no other seed")
	n.run("node", "ready", "--config", n.nodeConfig(0, seeds-1)).exits(0)
}

func TestANodeThatServesBrowsersIsNotCalledSafeToSwitchOff(t *testing.T) {
	u := newUser(t)
	n := &network{user: u, dir: filepath.Join(u.home, "net")}
	n.up("--desks", "1", "--nodes-per-operator", "2", "--shards", "16")
	for index, safe := range []bool{false, true} { // only an operator's first node serves them
		said := n.run("node", "retire", "--config", n.nodeConfig(index, index)).exits(0).stdout
		if strings.Contains(said, "safe to switch off") != safe || strings.Contains(said, "serves browsers") == safe {
			t.Errorf("node %d says %q", index, said)
		}
	}
}

func TestANodeDoesNotTakeItselfForAnotherSeed(t *testing.T) {
	u := newUser(t)
	n := &network{user: u, dir: filepath.Join(u.home, "net")}
	n.up("--desks", "1", "--nodes-per-operator", "2", "--shards", "16")
	own := n.settings(0).Listen.Address
	forwarded := try.Value(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { _ = forwarded.Close() })
	go func() {
		for in, err := forwarded.Accept(); err == nil; in, err = forwarded.Accept() {
			if out, err := net.Dial("tcp", own); err == nil {
				pass := func(to, from net.Conn) { _, _ = io.Copy(to, from); _ = to.Close() }
				go pass(in, out)
				go pass(out, in)
			}
		}
	}()
	relay := n.library().Network()
	relay.Operators[0].Seeds = []string{own, forwarded.Addr().String()}
	try.OK(t, files.WriteNetwork(n.networkFile(), relay))
	n.run("node", "retire", "--config", n.nodeConfig(0, 0)).exits(1, "no other seed", "it leads to this node")
}

// An earlier release gives its index to the next node, and the peers could not tell the two apart.
func TestARetiredNodeDoesNotStartAgainUnasked(t *testing.T) {
	u := newUser(t)
	n := &network{user: u, dir: filepath.Join(u.home, "net")}
	n.up("--desks", "1", "--nodes-per-operator", "2", "--shards", "16")
	config := n.nodeConfig(0, 1)
	mark := filepath.Join(filepath.Dir(config), "data", "retired")
	n.run("node", "retire", "--config", config).exits(0)
	n.killNode(0, 1)
	n.failsToStart(config).exits(2, "has retired", mark)
	n.run("dev", "up", "--dir", n.dir).exits(0)

	try.OK(t, os.Remove(mark))
	n.run("dev", "start", "--dir", n.dir, "--operator", "0", "--node", "1").exits(0)
	eventually(t, "it has retired again", func() bool {
		_, err := os.Stat(mark)
		return err == nil
	})
}

// Its empty store would answer a recovery for the node that has its index now.
func TestANodeThatRetiredUnderAnEarlierReleaseDoesNotStart(t *testing.T) {
	u := newUser(t)
	n := &network{user: u, dir: filepath.Join(u.home, "net")}
	n.up("--desks", "1", "--nodes-per-operator", "2", "--shards", "16")
	file := func(operator int, name string) string {
		return filepath.Join(filepath.Dir(n.nodeConfig(operator, 1)), "data", name)
	}
	n.run("node", "retire", "--config", n.nodeConfig(0, 1)).exits(0)
	for operator := range 2 { // the second had only begun, and still has its shards
		n.killNode(operator, 1)
		try.OK(t, os.RemoveAll(file(operator, "retired")))
		try.OK(t, os.WriteFile(file(operator, "retiring"), nil, 0o600))
	}
	for range 2 {
		n.run("node", "run", "--config", n.nodeConfig(0, 1)).exits(2, "has retired")
	}
	try.OK(t, os.Remove(file(0, "retired")))
	for operator := range 2 {
		n.run("dev", "start", "--dir", n.dir, "--operator", strconv.Itoa(operator), "--node", "1").exits(0)
		var retired result
		eventually(t, "the node has opened its disk", func() bool {
			retired = n.run("node", "retire", "--config", n.nodeConfig(operator, 1))
			return !strings.Contains(retired.stderr, "opening its disk")
		})
		retired.exits(0)
	}
}

// failsToStart runs a node that must end by itself, and fails the test as soon as it serves instead.
func (n *network) failsToStart(config string) result {
	n.Helper()
	ctx, kill := context.WithTimeout(n.Context(), patience)
	defer kill()
	cmd := exec.CommandContext(ctx, program, "node", "run", "--config", config)
	cmd.Dir, cmd.Env = n.home, n.env
	lines := bufio.NewScanner(try.Value(cmd.StderrPipe()))
	try.OK(n.T, cmd.Start())
	var log []string
	serves := false
	for lines.Scan() {
		log = append(log, lines.Text())
		if strings.Contains(lines.Text(), "serving") {
			serves = true
			kill()
		}
	}
	_ = cmd.Wait() // the status says it all
	r := result{n.T, "node run", cmd.ProcessState.ExitCode(), "", strings.Join(log, "\n")}
	if serves {
		n.Fatalf("the node serves, and should have refused to start: %v", r)
	}
	return r
}
