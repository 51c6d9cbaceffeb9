package devnet

import (
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"noterelay.example/noterelay/internal/node/nodeconf"
)

// TestMain also plays a node that only holds its pid file. The e2e tests run real ones.
func TestMain(m *testing.M) {
	if len(os.Args) < 5 || os.Args[1] != "node" {
		m.Run()
	} else if os.Args[2] == "run" {
		config := must(nodeconf.Load(os.Args[4]))
		held := must(nodeconf.HoldPIDFile(config.Resolve(config.PIDFile)))
		time.Sleep(time.Minute)
		_ = held.Close()
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func started(t *testing.T, options Options) *Net {
	n := must(Create(t.Context(), t.TempDir(), Shape{Operators: 2, NodesPerOperator: 2, Desks: 1, Shards: 4}, options))
	t.Cleanup(func() { _ = n.Close() })
	if err := n.Start(t.Context(), n.Nodes()...); err != nil {
		t.Fatal(err)
	}
	return n
}

func TestOperatorsArePinnedToTheirCPUs(t *testing.T) {
	affinity := func(pid int) (set unix.CPUSet) {
		if err := unix.SchedGetaffinity(pid, &set); err != nil {
			t.Fatal(err)
		}
		return set
	}
	mine, cpu := affinity(0), 0
	for !mine.IsSet(cpu) {
		cpu++
	}
	n := started(t, Options{CPUs: [][]int{{cpu}}})
	pid := must(n.Node(0, 1).PID())
	if set := affinity(pid); set.Count() != 1 || !set.IsSet(cpu) {
		t.Errorf("the pinned node may use %d CPUs", set.Count())
	}
	if env := must(os.ReadFile(fmt.Sprintf("/proc/%d/environ", pid))); !slices.Contains(strings.Split(string(env), "\x00"), "GOMAXPROCS=1") {
		t.Error("GOMAXPROCS does not follow the pinning")
	}
	if affinity(must(n.Node(1, 0).PID())) != mine {
		t.Error("the other operator is pinned too")
	}
}

func TestOneNodeStopsAndStartsAlone(t *testing.T) {
	n := started(t, Options{})
	victim, sibling := n.Node(1, 0), n.Node(1, 1)
	before := must(sibling.PID())
	if err := n.Kill(t.Context(), victim); err != nil {
		t.Fatal(err)
	}
	if running := must(Running(n.Nodes())); len(running) != 3 || slices.Contains(running, victim) {
		t.Fatalf("running: %v", running)
	}
	if err := n.Start(t.Context(), n.Operators(1)...); err != nil {
		t.Fatal(err)
	}
	listing := string(must(os.ReadFile(n.path(listingName))))
	if must(sibling.PID()) != before || !strings.Contains(listing, fmt.Sprintf(`"pid": %d,`, must(victim.PID()))) {
		t.Errorf("the sibling had pid %d, and nodes.json is:\n%s", before, listing)
	}
}

func TestTakenPortMovesTheNetworkAndKeepsSettings(t *testing.T) {
	n := started(t, Options{})
	path := n.Node(1, 1).ConfigFile()
	old := must(nodeconf.Load(path))
	old.MailboxQuota = 12345
	taken := must(net.Listen("tcp", old.Listen.Address))
	defer func() { _ = taken.Close() }()
	for _, err := range []error{n.Close(), old.Save(path), n.Start(t.Context(), n.Nodes()...)} {
		if err != nil {
			t.Fatal(err)
		}
	}
	moved := must(nodeconf.Load(path))
	network := string(must(os.ReadFile(n.NetworkFile())))
	if moved.Listen == old.Listen || moved.MailboxQuota != 12345 || !strings.Contains(network, moved.Listen.Address) {
		t.Errorf("moved to %+v, in:\n%s", moved, network)
	}
	if first := must(nodeconf.Load(n.Node(1, 0).ConfigFile())); !slices.Equal(moved.Join, []nodeconf.Endpoint{first.Gossip}) {
		t.Errorf("it joins %v, but its sibling is at %v", moved.Join, first.Gossip)
	}
}

// linger holds a node's port for a moment, as the kernel does after it has dropped a killed node's lock.
func linger(t *testing.T, node Node) (config *nodeconf.File, released *atomic.Bool) {
	config, released = must(nodeconf.Load(node.ConfigFile())), new(atomic.Bool)
	held := must(net.Listen("tcp", config.Admin.Address))
	t.Cleanup(func() { _ = held.Close() })
	time.AfterFunc(200*time.Millisecond, func() { released.Store(true); _ = held.Close() })
	return config, released
}

func TestStartWaitsForAKilledNodesPorts(t *testing.T) {
	n := started(t, Options{})
	victim := n.Node(1, 1)
	for _, killed := range [][]Node{{victim}, n.Nodes()} {
		if err := n.Kill(t.Context(), killed...); err != nil {
			t.Fatal(err)
		}
		before, released := linger(t, victim)
		if err := n.Start(t.Context(), killed...); err != nil || !released.Load() {
			t.Fatalf("%d nodes started while a port was held: %v", len(killed), err)
		}
		if after := must(nodeconf.Load(victim.ConfigFile())); after.Admin != before.Admin {
			t.Errorf("the node moved from %v to %v", before.Admin, after.Admin)
		}
	}
}

func TestTakenPortIsNamedWhileOtherNodesRun(t *testing.T) {
	n := started(t, Options{})
	victim := n.Node(1, 1)
	address := must(nodeconf.Load(victim.ConfigFile())).Gossip.Address
	taken := must(net.ListenPacket("udp", address))
	defer func() { _ = taken.Close() }()
	err := errors.Join(n.Kill(t.Context(), victim), n.Start(t.Context(), n.Nodes()...))
	if err == nil || !strings.Contains(err.Error(), address) || must(victim.PID()) != 0 {
		t.Errorf("the start ended with %v", err)
	}
}

func TestPortsAreCountedWhateverTheTemporaryFolder(t *testing.T) {
	scratch := t.TempDir()
	t.Setenv("TMPDIR", scratch)
	must(FreeAddresses(t.Context(), 1))
	if own := must(os.ReadDir(scratch)); len(own) > 0 {
		t.Errorf("the ports came from %s, which other networks do not see", own[0].Name())
	}
}
