// Package cluster runs a benchmark's network of real processes. It breaks the
// network as the workload's events say, and measures what the nodes use.
package cluster

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"noterelay.example/noterelay/internal/bench/history"
	"noterelay.example/noterelay/internal/bench/workload"
	"noterelay.example/noterelay/internal/devnet"
	"noterelay.example/noterelay/internal/devnet/faults"
	"noterelay.example/noterelay/internal/pause"
)

// NodeCommand is the hidden command that runs a node on a faulty machine.
const NodeCommand = "bench-node"

// mostDeployed is how many nodes one machine has the memory for, if each takes what it would on a machine of its own.
const mostDeployed = 20

// askEvery is the grain at which an operator's recovery is timed.
const askEvery workload.Seconds = 0.1

// Options says where and how the nodes run.
type Options struct {
	Program  string // the noterelay executable
	Dir      string
	CPUs     [][]int // by operator
	Gateways int     // for each operator, on its CPUs
	Loops    []int   // as in devnet.Options
	Profiles string  // a folder for the nodes' profiles, or empty
	Log      func(format string, args ...any)
	Fail     func(error) // is told what went wrong that no event asked for
}

// A Cluster is a running network.
type Cluster struct {
	*devnet.Net
	options  Options
	workload *workload.Workload
	record   *history.Record
	meter    meter

	members []*member
	shift   time.Duration // of the nodes' clocks; it changes only while all members are locked

	mu         sync.Mutex
	lostData   map[int]int // operators, and how many of their wipes and rollbacks are not made good
	recoveries []Recovery
}

// A member is a node or a gateway, and what is being done to it.
type member struct {
	devnet.Node
	machine *faults.Machine // nil for a production node
	cpu     time.Duration   // while the clock ran; the meter's lock guards it

	mu      sync.Mutex // held through each change to the node
	events  []*workload.Event
	crashed bool
}

// lockAll takes the locks of members that are in order. A change to one node must not wait
// for a change to another, or on a crowded machine the events would fall ever further behind.
func lockAll(members []*member) (unlock func()) {
	for _, m := range members {
		m.mu.Lock()
	}
	return func() {
		for _, m := range members {
			m.mu.Unlock()
		}
	}
}

// Start creates a network for the workload, and returns once it serves. Faults are added to record.
func Start(ctx context.Context, w *workload.Workload, record *history.Record, options Options) (*Cluster, error) {
	c := &Cluster{options: options, workload: w, record: record, lostData: map[int]int{}}
	c.meter.seen = map[process]time.Duration{}
	c.meter.declined = map[declineKey]int{}
	c.meter.usage.Declined = map[string]int{}
	shape := devnet.DefaultShape()
	shape.Operators, shape.NodesPerOperator, shape.Desks, shape.Disposable = w.Operators, w.NodesPerOperator, w.Desks, true
	shape.HotWindowS, shape.Tellers = uint32(w.HotWindowS), w.Tellers
	if w.Opaque {
		shape.Tellers = 0
	}
	shape.AsDeployed = w.Operators*w.NodesPerOperator <= mostDeployed
	shape.GatewaysPerOperator = options.Gateways
	starting := devnet.Options{Program: options.Program, CPUs: options.CPUs, Loops: options.Loops, Command: c.command, OwnTellers: true}
	var err error
	c.Net, err = devnet.Create(ctx, options.Dir, shape, starting)
	if err != nil {
		return nil, err
	}
	for _, node := range c.Servers() {
		m := &member{Node: node}
		if w.NeedsMachine() && !node.Gateway {
			m.machine, err = faults.Open(conditionsFile(node))
			if err != nil {
				return nil, errors.Join(err, c.Close())
			}
		}
		c.members = append(c.members, m)
	}
	if err := c.Up(ctx); err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

func conditionsFile(node devnet.Node) string { return filepath.Join(node.Dir, "conditions") }

// command runs a node, through the benchmark's own entry point if the workload needs that.
func (c *Cluster) command(node devnet.Node) *exec.Cmd {
	if node.Gateway || c.shift == 0 && !c.workload.NeedsMachine() {
		return exec.Command(c.options.Program, node.Kind(), "run", "--config", node.ConfigFile())
	}
	args := []string{NodeCommand, "--config", node.ConfigFile()}
	if c.shift != 0 {
		args = append(args, "--clock-shift", c.shift.String())
	}
	if c.workload.NeedsMachine() {
		args = append(args, "--conditions", conditionsFile(node))
	}
	if c.workload.OperatorRTT != nil {
		for _, ms := range c.workload.OperatorRTT[node.Operator] {
			args = append(args, "--round-trip-ms", fmt.Sprint(ms))
		}
	}
	return exec.Command(c.options.Program, args...)
}

// Restart stops every node cleanly, and returns once all serve again, with their wall clocks this far ahead.
func (c *Cluster) Restart(ctx context.Context, shift time.Duration) error {
	defer lockAll(c.members)()
	c.meter.sample(c.members)
	ctx, cancel := context.WithTimeout(ctx, recoveryLimit)
	defer cancel()
	if err := c.Signal(syscall.SIGTERM, c.Servers()...); err != nil { // Stop would kill a node that takes long
		return err
	}
	if err := pause.Until(ctx, askEvery.Duration(), func() (bool, error) {
		running, err := devnet.Running(c.Servers())
		return len(running) == 0, err
	}); err != nil {
		return fmt.Errorf("wait for the nodes to stop: %w", err)
	}
	c.shift = shift
	if err := c.Start(ctx, c.Servers()...); err != nil {
		return err
	}
	return c.WaitServing(ctx)
}

// Run plays the workload's events on nodes, and measures the nodes while the
// clock runs. It returns once every event is undone and its operator votes again.
func (c *Cluster) Run(ctx context.Context, start time.Time) {
	var events sync.WaitGroup
	defer events.Wait()
	p := player{c, start}
	for i, e := range c.workload.Events {
		if e.Do == workload.Churn {
			events.Go(func() { p.churn(ctx, i, e) })
		} else if e.OnNodes() {
			events.Go(func() { p.play(ctx, i, e) })
		}
	}
	p.reach(ctx, 0)
	c.meter.setRunning(true, c.members)
	if c.options.Profiles != "" {
		for _, m := range c.members {
			events.Go(func() { c.profile(ctx, m, start.Add(c.workload.Duration.Duration())) })
		}
	}
	p.reach(ctx, c.workload.Duration)
	c.meter.setRunning(false, c.members)
}

func (c *Cluster) report(err error) {
	if err != nil && !errors.Is(err, context.Canceled) {
		c.options.Fail(err)
	}
}

// awaitVoting returns once each of the nodes votes in its own shards. Asking one
// about its whole operator would have it dial every sibling.
func (c *Cluster) awaitVoting(ctx context.Context, nodes []*member) error {
	for _, m := range nodes {
		port, err := m.Admin()
		if err != nil {
			return err
		}
		for port.Ready(ctx) != nil {
			if !askEvery.Reach(ctx, time.Now()) {
				return ctx.Err()
			}
		}
	}
	return nil
}

// Close kills the nodes, and leaves their folder.
func (c *Cluster) Close() error {
	err := c.Net.Close()
	for _, m := range c.members {
		if m.machine != nil {
			err = errors.Join(err, m.machine.Close())
		}
	}
	return err
}
