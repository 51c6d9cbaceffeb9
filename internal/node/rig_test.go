package node_test

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"net"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/node"
	"noterelay.example/noterelay/internal/node/admin"
)

const (
	rigShards   = 32
	rigPatience = time.Minute // only ever used up by a failing test
)

// A rig is five operators of real nodes, each node at a loopback address of its own.
type rig struct {
	*testing.T
	net      *format.Network
	keys     []format.Key
	machines [][]*machine
	client   *client.Client

	dir, subnet string
	changes     []func(*node.Config)
}

// A machine is one node, its disk and its log.
type machine struct {
	node.Config
	rig    *rig
	disk   *flakyDisk
	cancel func()
	ended  chan struct{}
	err    error // that ended the node

	mu  sync.Mutex
	log strings.Builder
}

var oneEach = []int{1, 1, 1, 1, 1}

// Rigs take subnets in turn, so that no two of a process share one.
var (
	firstSubnet = rand.Int64N(100 * 256)
	rigs        atomic.Int64
)

// newRig starts operators of these sizes, and returns once all vote. Their first two nodes are their seeds.
func newRig(t *testing.T, sizes []int, changes ...func(*node.Config)) *rig {
	t.Parallel()
	r := &rig{T: t, dir: t.TempDir(), changes: changes, machines: make([][]*machine, len(sizes))}
	subnet := (firstSubnet + rigs.Add(1)) % (100 * 256)
	r.subnet = fmt.Sprintf("127.%d.%d.", 128+subnet/256, subnet%256)
	var cards []format.Operator
	for i, size := range sizes {
		r.keys = append(r.keys, format.GenerateKey())
		cards = append(cards, format.Operator{Name: fmt.Sprint(i), Key: r.keys[i].Address()})
		for index := range min(size, 2) {
			cards[i].Seeds = append(cards[i].Seeds, r.address(i, index, 0))
		}
	}
	var err error
	r.net, err = format.NewNetwork("rig", rigShards, cards)
	r.ok(err)
	for i, size := range sizes {
		for range size {
			m := r.add(i)
			r.ok(node.Init(m.Config, size))
			m.start()
		}
	}
	r.client = r.connect(client.Options{Timeout: rigPatience})
	r.awaitVoting(0, 1, 2, 3, 4)
	return r
}

func (r *rig) address(operator, index, port int) string {
	return net.JoinHostPort(fmt.Sprint(r.subnet, 1+50*operator+index), fmt.Sprint(9400+port))
}

// add configures an operator's next node, which knows only of node 0.
func (r *rig) add(operator int) *machine {
	index := len(r.machines[operator])
	dir := filepath.Join(r.dir, fmt.Sprint(operator, "-", index))
	m := &machine{rig: r, disk: newFlakyDisk(), Config: node.Config{
		Network: r.net, Key: r.keys[operator], Index: uint32(index), Data: filepath.Join(dir, "data"), Runtime: filepath.Join(dir, "runtime"),
		Listen: r.address(operator, index, 0), Admin: r.address(operator, index, 2),
		Gossip: r.address(operator, index, 1), Join: []string{r.address(operator, 0, 1)},
	}}
	m.FS, m.Log = m.disk, slog.New(slog.NewTextHandler(m, nil))
	for _, change := range r.changes {
		change(&m.Config)
	}
	r.machines[operator] = append(r.machines[operator], m)
	r.Cleanup(func() {
		m.stop()
		if r.Failed() {
			r.Logf("node %d of operator %d ended with %v:\n%s", index, operator, m.err, m.log.String())
		}
	})
	return m
}

// alone makes every node its operator's only one.
func alone(c *node.Config) { c.Gossip, c.Join = "", nil }

func (m *machine) start() {
	ctx, cancel := context.WithCancel(context.Background())
	m.cancel, m.ended = cancel, make(chan struct{})
	go func() {
		defer close(m.ended)
		m.err = node.Run(ctx, m.Config)
	}()
}

func (m *machine) stop() {
	if m.cancel != nil {
		m.cancel()
		<-m.ended
	}
}

func (m *machine) Write(p []byte) (int, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.log.Write(p)
}

func (m *machine) logged(text string) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return strings.Contains(m.log.String(), text)
}

func (m *machine) awaitLog(text string) {
	m.rig.Helper()
	m.rig.await("the node logs "+text, func() bool { return m.logged(text) })
}

func (m *machine) admin() *admin.Client {
	return &admin.Client{Address: m.Admin, Secret: admin.Secret(m.Network, m.Key, m.Index)}
}

// first returns an operator's node 0.
func (r *rig) first(operator int) *machine { return r.machines[operator][0] }

func (r *rig) stop(operators ...int) {
	for _, i := range operators {
		for _, m := range r.machines[i] {
			m.stop()
		}
	}
}

func (r *rig) start(operators ...int) {
	for _, i := range operators {
		for _, m := range r.machines[i] {
			m.start()
		}
	}
}

func (r *rig) ok(err error) {
	r.Helper()
	if err != nil {
		r.Fatal(err)
	}
}

func (r *rig) await(what string, holds func() bool) {
	r.Helper()
	for deadline := time.Now().Add(rigPatience); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			r.Fatal("gave up waiting until", what)
		}
	}
}

// token returns a new token with this rate.
func (r *rig) token(rate uint32) *format.Token {
	return new(format.IssueToken(r.net, r.keys[0], rate))
}

func (r *rig) connect(options client.Options) *client.Client {
	c, err := client.New(r.net, *r.token(math.MaxUint32), options)
	r.ok(err)
	r.Cleanup(c.Close)
	return c
}

func (r *rig) status(operator int) client.OperatorStatus {
	c := r.connect(client.Options{Via: []int{operator}})
	defer c.Close()
	return c.Status(r.Context()).Operators[operator]
}

func (r *rig) awaitVoting(operators ...int) {
	r.Helper()
	for _, i := range operators {
		r.await(fmt.Sprint("operator ", i, " votes"), func() bool { return r.status(i).Voting })
	}
}
