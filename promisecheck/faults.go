package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"syscall"
	"time"
)

// localOptions size a run on a network of its own.
type localOptions struct {
	nodes    int      // of each operator
	gateways int      // of each operator
	loops    string   // of each node, as for "dev up"; empty leaves it to that
	rounds   int      // each has every fault once
	only     []string // the names of the faults to inject, unless all
	untimed  bool     // see progress.go
	loadOptions
	seed         uint64
	hold, outage time.Duration
}

// A saboteur injects one fault at a time. After its first error it does nothing.
type saboteur struct {
	devnet
	localOptions
	run    *run
	random *rand.Rand
	err    error
}

// local runs the load and the faults on a new network in dir.
func local(ctx context.Context, dir string, o localOptions) (_ *record, err error) {
	net := devnet{o.noterelay, filepath.Join(dir, "net"), o.untimed}
	defer func() { err = errors.Join(err, net.dev("down")) }()
	if err := net.up(o.nodes, o.gateways, o.loops); err != nil {
		return nil, err
	}
	r, err := newRun(o.noterelay, filepath.Join(net.dir, "network.toml"), filepath.Join(net.dir, "token"), filepath.Join(dir, "state"))
	if err != nil {
		return nil, err
	}
	r.Untimed = o.untimed
	s := &saboteur{devnet: net, localOptions: o, run: r, random: rand.New(rand.NewPCG(o.seed, 0))}
	return r.record, r.execute(ctx, o.loadOptions, func() error { return s.play(ctx) })
}

func (s *saboteur) play(ctx context.Context) error {
	all := s.run.Operators
	minority := (all - 1) / 2
	faults := []sabotage{
		{"kill", minority, func(o []int) { s.crash(ctx, o) }},
		{"pause", minority, func(o []int) { s.pause(ctx, o) }},
		{"reboot", minority, func(o []int) { s.crash(ctx, o, reboot) }},
		{"wipe", minority, func(o []int) { s.crash(ctx, o, wipe) }},
		{"old disk", minority, func(o []int) {
			s.crash(ctx, o, backUp)
			s.recover(ctx)
			s.crash(ctx, o, wipe, restore)
		}},
		{"churn", minority, s.churn},
		{"pause a majority", all - minority, func(o []int) { s.pause(ctx, o) }},
		{"reboot all", all, func(o []int) { s.crash(ctx, o, reboot) }},
		{"reboot cleanly", all, func(o []int) { s.rebootCleanly(ctx, o) }},
		{"replay an image", all, func(o []int) { s.replayImage(ctx, o) }},
		{"replace an operator", all, func(o []int) { s.replace(ctx, o) }},
	}
	if s.gateways > 0 {
		faults = append(faults,
			sabotage{"lose gateways", all, func(o []int) { s.loseGateways(ctx, o) }},
			sabotage{"pause gateways", minority, func(o []int) { s.pauseGateways(ctx, o) }})
	}
	if s.loops != "" {
		faults = append(faults, s.loopFaults(ctx, minority)...)
	}
	s.recover(ctx)
	for range s.rounds {
		for _, i := range s.random.Perm(len(faults)) {
			if err := s.inflict(ctx, faults[i]); err != nil {
				return err
			}
		}
	}
	drills := []sabotage{
		{"reboot in turn", all, func(o []int) { s.rebootInTurn(ctx, o) }},
		{"durable counters, and a recovery", all, func(o []int) { s.cutDurable(ctx, o) }},
		{"stop together", all, func(o []int) { s.stopTogether(ctx, o) }},
		{"reboot one, and then four", all, func(o []int) { s.rebootOneFirst(ctx, o) }},
		{"rotate a key", all, func(o []int) { s.rotate(ctx, o) }},
	}
	if s.localOptions.nodes > 1 {
		drills = append(drills,
			sabotage{"outlast the grace", all, func(o []int) { s.outlastGrace(ctx, o) }},
			sabotage{"recover with nodes down", all, func(o []int) { s.recoverWithoutFirst(ctx, o) }},
			sabotage{"give up disks", all, func(o []int) { s.giveUpDisks(ctx, o) }},
			sabotage{"spoil three", all, func(o []int) { s.spoilThree(ctx, o) }})
	}
	drills = append(drills, sabotage{"lose the archives in turn", all, func(o []int) { s.loseArchives(ctx, o) }})
	for _, drill := range drills {
		if err := s.inflict(ctx, drill); err != nil {
			return err
		}
	}
	return nil
}

// A sabotage is a kind of fault, and how many operators it hits.
type sabotage struct {
	name      string
	operators int
	inject    func(operators []int)
}

// inflict draws the victims, injects the fault, and waits until all have recovered.
func (s *saboteur) inflict(ctx context.Context, kind sabotage) error {
	if s.only != nil && !slices.Contains(s.only, kind.name) {
		return nil
	}
	operators := s.random.Perm(s.run.Operators)[:kind.operators]
	what, start := fmt.Sprint(kind.name, " ", operators), now()
	log.Print("fault: ", what)
	kind.inject(operators)
	s.recover(ctx)
	s.run.Faults = append(s.run.Faults, fault{span{start, now()}, what})
	if err := errors.Join(s.err, ctx.Err()); err != nil {
		log.Print("it failed: ", err) // now, since the drain of a network that is left broken takes minutes
		return fmt.Errorf("%s: %w", what, err)
	}
	return nil
}

// recover waits until all vote, so that two faults never add up to a majority, and lets the load run.
func (s *saboteur) recover(ctx context.Context) {
	if s.err == nil {
		s.err = until(ctx, func() error { return s.run.allVote(ctx) })
		time.Sleep(s.hold)
		s.awaitWrites(ctx)
	}
}

func (s *saboteur) awaitWrites(ctx context.Context) {
	if s.err == nil {
		s.err = s.run.awaitWrites(ctx)
	}
}

func (s *saboteur) nodesOf(operators []int) (nodes []node) {
	if s.err == nil {
		nodes, s.err = s.devnet.nodes()
	}
	return slices.DeleteFunc(nodes, func(n node) bool { return !slices.Contains(operators, n.Operator) })
}

func (s *saboteur) do(nodes []node, actions ...action) {
	for _, act := range actions {
		for _, n := range nodes {
			if s.err == nil {
				s.err = act(n)
			}
		}
	}
}

// keepDown lets a fault last, and records it as an outage if it leaves no majority.
func (s *saboteur) keepDown(ctx context.Context, operators []int) {
	if 2*len(operators) < s.run.Operators {
		time.Sleep(s.hold)
		s.awaitWrites(ctx)
		return
	}
	start := now()
	time.Sleep(s.outage)
	s.run.Outages = append(s.run.Outages, span{start, now()})
}

func (s *saboteur) crash(ctx context.Context, operators []int, meanwhile ...action) {
	nodes := s.nodesOf(operators)
	s.do(nodes, send(syscall.SIGKILL), gone)
	s.do(nodes, meanwhile...)
	s.keepDown(ctx, operators)
	s.do(nodes, s.start)
}

func (s *saboteur) pause(ctx context.Context, operators []int) {
	nodes := s.nodesOf(operators)
	s.do(nodes, send(syscall.SIGSTOP))
	s.keepDown(ctx, operators)
	s.do(nodes, send(syscall.SIGCONT))
}

// churn restarts single nodes without waiting for them, so some die while they recover.
func (s *saboteur) churn(operators []int) {
	for range 6 {
		if nodes := s.nodesOf(operators); len(nodes) > 0 {
			s.do([]node{nodes[s.random.IntN(len(nodes))]}, send(syscall.SIGKILL), gone, s.start)
			time.Sleep(time.Duration(s.random.Int64N(int64(s.hold/2) + 1)))
		}
	}
}
