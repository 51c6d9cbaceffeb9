package node_test

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/node"
	"noterelay.example/noterelay/internal/node/admin"
	"noterelay.example/noterelay/internal/testnet"
	"noterelay.example/noterelay/internal/testnet/try"
)

const (
	rigShards   = 32
	rigPatience = time.Minute // only ever used up by a failing test
)

// A rig is a testnet of five operators, whose disks can be made to fail.
type rig struct {
	*testing.T
	*testnet.Cluster
	net      *format.Network
	machines [][]*machine
	client   *client.Client
	changes  []func(*node.Config)
}

type machine struct {
	*testnet.Node
	rig   *rig
	disk  *flakyDisk
	front *gateway // that its lines go through, if any
}

var alone = testnet.Alone

var oneEach = []int{1, 1, 1, 1, 1}

// All rigs share one heap and one collector, so more of them at once only starve each other, however many cores there are.
var rigsAtOnce = make(chan struct{}, 6)

// newRig starts operators of these sizes, and returns once all vote. Their first two nodes are their seeds.
func newRig(t *testing.T, sizes []int, changes ...func(*node.Config)) *rig {
	shareCores(t)
	return newSoleRig(t, sizes, changes...)
}

func shareCores(t *testing.T) {
	t.Parallel()
	rigsAtOnce <- struct{}{}
	t.Cleanup(func() { <-rigsAtOnce })
}

// newSoleRig is newRig for a test that moves so many bytes that no other should run beside it.
func newSoleRig(t *testing.T, sizes []int, changes ...func(*node.Config)) *rig {
	r := startRig(t, sizes, changes...)
	r.awaitVoting(0, 1, 2, 3, 4)
	return r
}

// startRig waits for no operator to vote.
func startRig(t *testing.T, sizes []int, changes ...func(*node.Config)) *rig {
	return startRigOf(t, rigShards, sizes, changes...)
}

func startRigOf(t *testing.T, shards int, sizes []int, changes ...func(*node.Config)) *rig {
	try.Long(t)
	seeds := func(operator int) int { return min(sizes[operator], 2) }
	cluster := testnet.New("rig", shards, testnet.NewKeys(len(sizes)), seeds)
	t.Cleanup(cluster.Close)
	r := &rig{T: t, Cluster: cluster, net: cluster.Network, changes: changes, machines: make([][]*machine, len(sizes))}
	for i, size := range sizes {
		for range size {
			m := r.add(i)
			r.ok(node.Init(m.Config, size))
			m.Start()
		}
	}
	r.client = r.connect(client.Options{Timeout: rigPatience})
	return r
}

func (r *rig) add(operator int) *machine {
	m := &machine{Node: r.Add(operator), rig: r, disk: newFlakyDisk()}
	m.FS = m.disk
	for _, change := range r.changes {
		change(&m.Config)
	}
	r.machines[operator] = append(r.machines[operator], m)
	r.Cleanup(func() {
		m.Stop()
		if r.Failed() {
			r.Logf("node %d of operator %d ended with %v:\n%s", m.Index, operator, m.Err(), m.Logged())
		}
	})
	return m
}

func (m *machine) logged(text string) bool { return strings.Contains(m.Logged(), text) }

func (m *machine) awaitLog(text string) {
	m.rig.Helper()
	m.rig.await("the node logs "+text, func() bool { return m.logged(text) })
}

func (m *machine) admin() *admin.Client {
	return &admin.Client{Address: m.Admin, Secret: admin.Secret(m.Network, m.Key, m.Index)}
}

// first returns an operator's node 0.
func (r *rig) first(operator int) *machine { return r.machines[operator][0] }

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
	return new(format.IssueToken(r.net, r.Keys[0], rate))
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
