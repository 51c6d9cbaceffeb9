// Package testnet runs a network of real nodes inside a test's process, with
// loopback sockets and folders on disk.
package testnet

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"sync/atomic"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/node"
)

// A Cluster is a network of nodes, each at a loopback address of its own. Its methods
// panic if the machine fails them. One goroutine at a time may control an operator.
type Cluster struct {
	Network *format.Network
	Token   format.Token
	Keys    []format.Key // the operators'
	Nodes   [][]*Node    // by operator

	dir, subnet string
}

// Clusters take subnets in turn, so that no two of a process share one. Processes differ in their ports too.
const subnets = 100 * 256

var (
	firstSubnet = rand.Int64N(subnets)
	clusters    atomic.Int64
	firstPort   = 10_000 + 3*(os.Getpid()%7000)
)

// loops is how many each node has, unless its Config is changed. The nodes share the cores, so that is one, or TESTNET_LOOPS.
var loops = func() int {
	count, err := strconv.Atoi(cmp.Or(os.Getenv("TESTNET_LOOPS"), "1"))
	must(err)
	return count
}()

func must(err error) {
	if err != nil {
		panic(fmt.Errorf("testnet: %w", err))
	}
}

// NewKeys returns a key for each operator.
func NewKeys(operators int) (keys []format.Key) {
	for range operators {
		keys = append(keys, format.GenerateKey())
	}
	return keys
}

// New returns a network with no nodes yet. The first nodes of each operator, as many as seeds says, will be its seeds.
func New(name string, shards int, keys []format.Key, seeds func(operator int) int) *Cluster {
	dir, err := os.MkdirTemp("", "testnet")
	must(err)
	subnet := (firstSubnet + clusters.Add(1)) % subnets
	c := &Cluster{Keys: keys, Nodes: make([][]*Node, len(keys)), dir: dir, subnet: fmt.Sprintf("127.%d.%d.", 128+subnet/256, subnet%256)}
	cards := make([]format.Operator, len(keys))
	for i, key := range keys {
		cards[i] = format.Operator{Name: fmt.Sprint("operator ", i), Key: key.Address()}
		for index := range seeds(i) {
			cards[i].Seeds = append(cards[i].Seeds, c.address(i, index, 0))
		}
	}
	c.Network, err = format.NewNetwork(name, shards, cards)
	must(err)
	c.Token = format.IssueToken(c.Network, keys[0], math.MaxUint32)
	return c
}

func (c *Cluster) address(operator, index, port int) string {
	return net.JoinHostPort(fmt.Sprint(c.subnet, 1+32*operator+index), fmt.Sprint(firstPort+port))
}

// Add configures an operator's next node, which knows only of node 0.
func (c *Cluster) Add(operator int) *Node {
	index := len(c.Nodes[operator])
	dir := filepath.Join(c.dir, fmt.Sprint(operator, "-", index))
	n := &Node{Config: node.Config{
		Network: c.Network, Key: c.Keys[operator], Index: uint32(index), Data: filepath.Join(dir, "data"), Runtime: filepath.Join(dir, "runtime"),
		Loops: loops, Listen: c.address(operator, index, 0), Admin: c.address(operator, index, 2),
		Gossip: c.address(operator, index, 1), Join: []string{c.address(operator, 0, 1)},
	}}
	n.Log = slog.New(slog.NewTextHandler(n, nil))
	c.Nodes[operator] = append(c.Nodes[operator], n)
	return n
}

// Alone makes a node its operator's only one.
func Alone(c *node.Config) { c.Gossip, c.Join = "", nil }

// Start creates a network with one node for each operator, and returns once all vote. Each change adjusts every node's settings.
func Start(operators int, changes ...func(*node.Config)) *Cluster {
	return start("testnet", NewKeys(operators), true, changes)
}

// Reopen is Start for the network of an earlier Cluster with this name and these keys, at new addresses. A change must name each node's data folder.
func Reopen(name string, keys []format.Key, changes ...func(*node.Config)) *Cluster {
	return start(name, keys, false, changes)
}

func start(name string, keys []format.Key, found bool, changes []func(*node.Config)) *Cluster {
	const shards = 16
	c := New(name, shards, keys, func(int) int { return 1 })
	for i := range keys {
		n := c.Add(i)
		Alone(&n.Config)
		for _, change := range changes {
			change(&n.Config)
		}
		if found {
			must(node.Init(n.Config, 1))
		}
	}
	for i := range keys {
		c.Restart(i)
	}
	c.AwaitVoting()
	return c
}

// Votes reports whether an operator says that it votes.
func (c *Cluster) Votes(ctx context.Context, operator int) bool {
	asker := c.Client(client.Options{Via: []int{operator}})
	defer asker.Close()
	return asker.Status(ctx).Operators[operator].Voting
}

// AwaitVoting returns once every operator that is neither stopped nor frozen votes.
func (c *Cluster) AwaitVoting() {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	for i, nodes := range c.Nodes {
		first := nodes[0]
		for first.Running() && first.gate.frozen.Load() == nil && !c.Votes(ctx, i) {
			must(ctx.Err())
			time.Sleep(5 * time.Millisecond)
		}
		if !first.Running() {
			must(first.Err())
		}
	}
}

// Client returns a new client, which the caller closes.
func (c *Cluster) Client(options client.Options) *client.Client {
	result, err := client.New(c.Network, c.Token, options)
	must(err)
	return result
}

func (c *Cluster) each(operators []int, do func(*Node)) {
	for _, i := range operators {
		for _, n := range c.Nodes[i] {
			do(n)
		}
	}
}

// Stop stops operators, and keeps their data.
func (c *Cluster) Stop(operators ...int) { c.each(operators, (*Node).Stop) }

// Restart starts stopped operators again.
func (c *Cluster) Restart(operators ...int) { c.each(operators, (*Node).Start) }

// Freeze holds up all that operators read and write, and keeps their connections open.
func (c *Cluster) Freeze(operators ...int) { c.each(operators, (*Node).Freeze) }

// Thaw undoes Freeze.
func (c *Cluster) Thaw(operators ...int) { c.each(operators, func(n *Node) { n.gate.thaw() }) }

// Close stops the network and deletes its data. It panics if a node's last start failed.
func (c *Cluster) Close() {
	for i, nodes := range c.Nodes {
		c.Stop(i)
		for _, n := range nodes {
			must(n.Err())
		}
	}
	must(os.RemoveAll(c.dir))
}
