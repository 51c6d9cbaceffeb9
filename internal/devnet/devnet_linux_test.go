package devnet

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"noterelay.example/noterelay/internal/node/nodeconf"
	"noterelay.example/noterelay/internal/testnet/try"
)

// TestMain also plays a node that only holds its pid file. The e2e tests run real ones.
func TestMain(m *testing.M) {
	if len(os.Args) < 2 || strings.HasPrefix(os.Args[1], "-") { // with any command of the program, running the tests would start it again
		m.Run()
	} else if len(os.Args) >= 5 && os.Args[1] == "node" && os.Args[2] == "run" {
		config := try.Value(nodeconf.Load(os.Args[4]))
		held := try.Value(nodeconf.HoldPIDFile(config.Resolve(config.PIDFile)))
		time.Sleep(time.Minute)
		_ = held.Close()
	}
}

func started(t *testing.T, options Options) *Net {
	n := try.Value(Create(t.Context(), t.TempDir(), Shape{Operators: 2, NodesPerOperator: 2, Desks: 1, Shards: 4}, options))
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
	pid := try.Value(n.Node(0, 1).PID())
	if set := affinity(pid); set.Count() != 1 || !set.IsSet(cpu) {
		t.Errorf("the pinned node may use %d CPUs", set.Count())
	}
	if env := try.Value(os.ReadFile(fmt.Sprintf("/proc/%d/environ", pid))); !slices.Contains(strings.Split(string(env), "\x00"), "GOMAXPROCS=1") {
		t.Error("GOMAXPROCS does not follow the pinning")
	}
	if affinity(try.Value(n.Node(1, 0).PID())) != mine {
		t.Error("the other operator is pinned too")
	}
}

func TestOneNodeStopsAndStartsAlone(t *testing.T) {
	n := started(t, Options{})
	victim, sibling := n.Node(1, 0), n.Node(1, 1)
	before := try.Value(sibling.PID())
	if err := n.Kill(t.Context(), victim); err != nil {
		t.Fatal(err)
	}
	if running := try.Value(Running(n.Nodes())); len(running) != 3 || slices.Contains(running, victim) {
		t.Fatalf("running: %v", running)
	}
	if err := n.Start(t.Context(), n.Operators(1)...); err != nil {
		t.Fatal(err)
	}
	listing := string(try.Value(os.ReadFile(n.path(listingName))))
	if try.Value(sibling.PID()) != before || !strings.Contains(listing, fmt.Sprintf(`"pid": %d,`, try.Value(victim.PID()))) {
		t.Errorf("the sibling had pid %d, and nodes.json is:\n%s", before, listing)
	}
}

func TestTakenPortMovesTheNetworkAndKeepsSettings(t *testing.T) {
	n := started(t, Options{})
	path := n.Node(1, 1).ConfigFile()
	old := try.Value(nodeconf.Load(path))
	old.MailboxQuota = 12345
	taken := try.Value(net.Listen("tcp", old.Listen.Address))
	defer func() { _ = taken.Close() }()
	for _, err := range []error{n.Close(), old.Save(path), n.Start(t.Context(), n.Nodes()...)} {
		if err != nil {
			t.Fatal(err)
		}
	}
	moved := try.Value(nodeconf.Load(path))
	network := string(try.Value(os.ReadFile(n.NetworkFile())))
	if moved.Listen == old.Listen || moved.MailboxQuota != 12345 || !strings.Contains(network, moved.Listen.Address) {
		t.Errorf("moved to %+v, in:\n%s", moved, network)
	}
	if first := try.Value(nodeconf.Load(n.Node(1, 0).ConfigFile())); !slices.Equal(moved.Join, []nodeconf.Endpoint{first.Gossip}) {
		t.Errorf("it joins %v, but its sibling is at %v", moved.Join, first.Gossip)
	}
}

// linger holds a node's port for a moment, as a process does that has given up its pid file.
func linger(t *testing.T, node Node) (config *nodeconf.File, released *atomic.Bool) {
	config, released = try.Value(nodeconf.Load(node.ConfigFile())), new(atomic.Bool)
	held := try.Value(net.Listen("tcp", config.Admin.Address))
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
		if after := try.Value(nodeconf.Load(victim.ConfigFile())); after.Admin != before.Admin {
			t.Errorf("the node moved from %v to %v", before.Admin, after.Admin)
		}
	}
}

func TestTakenPortIsNamedWhileOtherNodesRun(t *testing.T) {
	n := started(t, Options{})
	victim := n.Node(1, 1)
	address := try.Value(nodeconf.Load(victim.ConfigFile())).Gossip.Address
	taken := try.Value(net.ListenPacket("udp", address))
	defer func() { _ = taken.Close() }()
	err := errors.Join(n.Kill(t.Context(), victim), n.Start(t.Context(), n.Nodes()...))
	if err == nil || !strings.Contains(err.Error(), address) || try.Value(victim.PID()) != 0 {
		t.Errorf("the start ended with %v", err)
	}
}

func TestPortsAreCountedWhateverTheTemporaryFolder(t *testing.T) {
	scratch := t.TempDir()
	t.Setenv("TMPDIR", scratch)
	try.Value(FreeAddresses(t.Context(), 1))
	if own := try.Value(os.ReadDir(scratch)); len(own) > 0 {
		t.Errorf("the ports came from %s, which other networks do not see", own[0].Name())
	}
}

func TestANodeThatIsSlowToStartHoldsUpNoOther(t *testing.T) {
	n := started(t, Options{})
	slow, other := n.Node(0, 0), n.Node(1, 1)
	if err := n.Kill(t.Context(), slow); err != nil {
		t.Fatal(err)
	}
	spawning, goOn := make(chan struct{}), make(chan struct{})
	held := try.Value(Open(n.Dir, Options{Command: func(node Node) *exec.Cmd {
		close(spawning)
		<-goOn
		return n.options.Command(node)
	}}))
	slowStart := make(chan error)
	go func() { slowStart <- held.Start(t.Context(), slow) }()
	<-spawning

	patience, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if err := errors.Join(n.Kill(patience, other), n.Start(patience, other)); err != nil {
		t.Errorf("restarting another node: %v", err)
	}
	moment, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if err := n.Kill(moment, slow); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("a kill of the starting node did not wait for it: %v", err)
	}
	close(goOn)
	if err := <-slowStart; err != nil {
		t.Fatal(err)
	}
}

func TestOnlyCrowdedNodesInterruptNobody(t *testing.T) {
	var mine unix.CPUSet
	if err := unix.SchedGetaffinity(0, &mine); err != nil {
		t.Fatal(err)
	}
	cpu := 0
	for !mine.IsSet(cpu) {
		cpu++
	}
	policy := func(pid int) uint32 { return try.Value(unix.SchedGetAttr(pid, 0)).Policy }
	for nodes, want := range map[int]uint32{8: policy(0), 9: unix.SCHED_BATCH} {
		shape := Shape{Operators: 1, NodesPerOperator: nodes, Desks: 1, Shards: 16}
		n := try.Value(Create(t.Context(), t.TempDir(), shape, Options{CPUs: [][]int{{cpu}}}))
		t.Cleanup(func() { _ = n.Close() })
		if err := n.Start(t.Context(), n.Node(0, 0)); err != nil {
			t.Fatal(err)
		}
		if got := policy(try.Value(n.Node(0, 0).PID())); got != want {
			t.Errorf("with %d nodes on a core, one has the scheduling policy %d, want %d", nodes, got, want)
		}
	}
}
