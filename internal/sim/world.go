// Package sim runs real protocol cores on a fake clock, network and disk, in one
// goroutine. The same Config and the same script always give the same run.
//
// A World checks the promises at every step (package oracle). The first violation
// or panic stops it, and Err returns that. Package scene scripts a World in a
// test, and package swarm drives one at random.
package sim

import (
	"cmp"
	"container/heap"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/sim/oracle"
)

// Config describes a World. Its zero value is five operators with one node each, and no faults.
type Config struct {
	Seed      uint64
	Operators int           // default 5
	Nodes     int           // of each operator; default 1. At first, shard s is on node s mod Nodes.
	Loops     []int         // by operator: so many of its Nodes in a row are the loops of one process; default 1
	Shards    int           // default 2
	Quota     uint64        // of a mailbox, in bytes; default mailbox.DefaultQuota
	KeptLimit uint64        // of a chain's consumed notes, in bytes; default format.MaxKeptBytes
	HotWindow time.Duration // after which history leaves for the archives; by default it never does

	BaseOutputs int       // as in host.Tiers; by default a real node's
	Trace       io.Writer // gets a line for each step
}

// A World is a network of nodes and all that happens to it.
type World struct {
	// Eavesdrop, unless it is nil, is shown each sealed visit as it begins.
	Eavesdrop func(*Visit)

	Config
	Weather Weather // may be changed at any time
	Hushed  bool    // clients' calls are lost

	// Ahead is the longest that admitted writes gather before they leave ahead of their node's fsync. With 0, none is told to.
	Ahead time.Duration

	// OnProblem, if set, sees each Problem that a node sends to a client.
	OnProblem func(*Node, *wire.Problem)

	Net     *format.Network
	Oracle  *oracle.Oracle
	Rand    *rand.Rand
	Now     time.Duration
	Counts  map[string]int // how often each kind of message, reply and fault occurred
	Sockets int            // that all Processes hold

	keys   []format.Key // that hold the seats now
	nodes  []*Node
	events eventHeap
	rules  []*Rule
	calls  []*Call
	serial uint64
	err    error
}

// New founds a network, and starts its nodes.
func New(cfg Config) *World {
	cfg.Operators, cfg.Nodes, cfg.Shards = cmp.Or(cfg.Operators, 5), cmp.Or(cfg.Nodes, 1), cmp.Or(cfg.Shards, 2)
	w := &World{Config: cfg, Weather: Calm, Rand: rand.New(rand.NewPCG(cfg.Seed, 1)), Counts: map[string]int{}}
	keys, operators := make([]format.Key, cfg.Operators), make([]format.Operator, cfg.Operators)
	for i := range keys {
		keys[i] = w.NewKey()
		operators[i].Key = keys[i].Address()
	}
	net, err := format.NewNetwork("sim", cfg.Shards, operators)
	if err != nil {
		panic(err)
	}
	net.Scheme = labels{}
	w.Net, w.Oracle, w.keys = net, oracle.New(net), keys
	for i := range cfg.Operators * cfg.Nodes {
		w.nodes = append(w.nodes, w.newNode(i, keys[i/cfg.Nodes]))
	}
	for _, n := range w.nodes {
		n.found()
		if mates := n.Mates(); n == mates[len(mates)-1] {
			n.Start()
		}
	}
	return w
}

// labels is a Scheme that costs nothing: a signature is the digest and the signer's name.
type labels struct{}

func label(a format.Address, digest format.Hash) (s format.Signature) {
	copy(s[copy(s[:], digest[:]):], a[:])
	return s
}

func (labels) Sign(k format.Key, digest format.Hash) format.Signature {
	return label(k.Address(), digest)
}

func (labels) Verify(a format.Address, digest format.Hash, s format.Signature) bool {
	return s == label(a, digest)
}

func (l labels) VerifyAll(all []format.Signed) bool {
	return !slices.ContainsFunc(all, func(s format.Signed) bool { return !l.Verify(s.By, s.Digest, s.Signature) })
}

// NewKey returns a key drawn from the seed.
func (w *World) NewKey() format.Key {
	var seed [32]byte
	for i := range seed {
		seed[i] = byte(w.Rand.Uint32())
	}
	return format.KeyFromSeed(seed)
}

// Node returns one of an operator's nodes.
func (w *World) Node(operator, index int) *Node { return w.nodes[operator*w.Nodes+index] }

// All returns every node, by operator and then by index.
func (w *World) All() []*Node { return w.nodes }

// Err returns the first violation, as an *oracle.Violation. A panic has the rule "panic".
func (w *World) Err() error { return w.err }

// Guard runs step, unless the world has stopped. A violation or a panic in it stops the world.
func (w *World) Guard(step func()) {
	if w.err != nil {
		return
	}
	defer func() {
		if p := recover(); p != nil && w.err == nil {
			v, ok := p.(*oracle.Violation)
			if !ok {
				v = &oracle.Violation{Rule: "panic", Detail: fmt.Sprintf("%v\n%s", p, debug.Stack())}
			}
			w.err = v
			w.Logf("VIOLATION %v", v)
		}
	}()
	step()
}

// After schedules a step.
func (w *World) After(d time.Duration, step func()) {
	w.serial++
	heap.Push(&w.events, &event{w.Now + max(d, 0), w.serial, step})
}

// Run lets time pass.
func (w *World) Run(d time.Duration) { w.RunUntil(d, func() bool { return false }) }

// RunUntil takes steps until done holds, and reports whether it did within limit.
func (w *World) RunUntil(limit time.Duration, done func() bool) (ok bool) {
	end := w.Now + limit
	w.Guard(func() {
		for ok = done(); !ok && w.err == nil; ok = done() {
			if len(w.events) == 0 || w.events[0].at > end {
				w.Now = end
				return
			}
			e := heap.Pop(&w.events).(*event)
			w.Now = e.at
			e.step()
		}
	})
	return ok && w.err == nil
}

// Chance is true with probability p.
func (w *World) Chance(p float64) bool { return p > 0 && w.Rand.Float64() < p }

// Within returns a random time up to d.
func (w *World) Within(d time.Duration) time.Duration {
	return time.Duration(w.Rand.Int64N(int64(d) + 1))
}

type event struct {
	at     time.Duration
	serial uint64
	step   func()
}

type eventHeap []*event

func (h eventHeap) Len() int      { return len(h) }
func (h eventHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *eventHeap) Push(e any)   { *h = append(*h, e.(*event)) }

func (h eventHeap) Less(i, j int) bool {
	return h[i].at < h[j].at || h[i].at == h[j].at && h[i].serial < h[j].serial
}

func (h *eventHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
