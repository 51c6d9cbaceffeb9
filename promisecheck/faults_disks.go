package main

import (
	"context"
	"errors"
	"slices"
	"time"
)

// The faults in this file follow the runbook's drills for a whole network. Each gets all five operators, in a random order.

// rebootInTurn stops the operators one after another, and boots only the last three.
func (s *saboteur) rebootInTurn(ctx context.Context, operators []int) {
	for _, operator := range operators {
		s.stop(operator)
	}
	s.boot(ctx, operators[2:], operators[:2], "after all had stopped in turn")
}

// stopTogether stops all five at once. Three that do not reboot must then serve alone.
func (s *saboteur) stopTogether(ctx context.Context, operators []int) {
	s.stop(operators...)
	s.resume(ctx, operators[:3], operators[3:], "after all had stopped together")
}

// rebootOneFirst stops one operator, and then the other four together. Any four must then serve, so it leaves out one of the last.
func (s *saboteur) rebootOneFirst(ctx context.Context, operators []int) {
	s.stop(operators[0])
	time.Sleep(time.Second)
	s.stop(operators[1:]...)
	s.boot(ctx, operators[:4], operators[4:], "after one had stopped, and then four")
}

// boot reboots a network that is down, and resumes it.
func (s *saboteur) boot(ctx context.Context, first, rest []int, what string) {
	s.do(s.nodesOf(slices.Concat(first, rest)), reboot)
	s.resume(ctx, first, rest, what)
}

// resume starts a network that is down, and has some operators serve before the others start.
func (s *saboteur) resume(ctx context.Context, first, rest []int, what string) {
	s.run.Outages = append(s.run.Outages, span{now(), now()})
	s.do(s.nodesOf(first), s.start)
	s.relyOn(ctx, first, what)
	s.do(s.nodesOf(rest), s.start)
}

// reconfigure restarts operators one at a time, with changed settings.
func (s *saboteur) reconfigure(ctx context.Context, operators []int, change action) {
	for _, operator := range operators {
		s.stop(operator)
		s.do(s.nodesOf([]int{operator}), change, s.start)
		s.awaitVotes(ctx, []int{operator})
	}
}

// cutDurable gives three operators durable counters, and shows that they carry on alone after all five lose power.
// The same counters must then give away those operators' old disks.
func (s *saboteur) cutDurable(ctx context.Context, operators []int) {
	durable := operators[:3]
	s.reconfigure(ctx, durable, keepCounter)
	s.kill(operators...)
	s.boot(ctx, durable, operators[3:], "with durable counters, after a power cut")
	s.recover(ctx)
	s.spoilThree(ctx, operators)
	s.recover(ctx)
	s.reconfigure(ctx, durable, dropCounter)
}

// spoilThree wipes one operator and puts two on old disks, which must stop writes until all five run `node recover`.
//
// A recovery may lose a write that only those three held, and the judge allows no loss. So the one that is wiped dies
// before the backups are made. An earlier write is then in the backups, and a later one needs an operator that keeps its disk.
func (s *saboteur) spoilThree(ctx context.Context, operators []int) {
	spoiled, old := operators[:3], operators[1:3]
	s.kill(spoiled[0])
	for _, operator := range old {
		s.kill(operator)
		s.do(s.nodesOf([]int{operator}), backUp, s.start)
		s.awaitVotes(ctx, []int{operator})
	}
	time.Sleep(s.hold + time.Second)
	s.kill(old...)
	start := now()
	s.do(s.nodesOf(spoiled), wipe, reboot)
	s.do(s.nodesOf(old), restore)
	s.do(s.nodesOf(spoiled), s.start)
	time.Sleep(s.outage / 2)
	s.run.Outages = append(s.run.Outages, span{start, now()})
	s.mergeDisks(ctx, operators, func() {})
}

// mergeDisks runs `node recover` for every node, does something meanwhile, and waits until all have ended. Members then reconcile.
func (s *saboteur) mergeDisks(ctx context.Context, operators []int, meanwhile func()) {
	nodes := s.nodesOf(operators)
	results := make(chan error)
	for _, n := range nodes {
		go func() {
			_, err := s.command("node", "recover", "--config", n.config(), "--timeout", patience.String())
			results <- err
		}()
	}
	meanwhile()
	for range nodes {
		s.err = errors.Join(s.err, <-results)
	}
	if s.err == nil {
		s.err = s.run.reconcileByHand(ctx)
	}
}
