package main

import (
	"context"
	"slices"
	"syscall"
	"time"
)

// The faults in this file need several nodes to an operator. Each gets all five operators, in a random order.

const (
	shortGrace  = 2                // seconds
	noticedGone = 16 * time.Second // by gossip, after which the grace begins
)

// splitFirst divides nodes into their operators' first ones, and the rest.
func splitFirst(nodes []node) (first, rest []node) {
	isFirst := func(n node) bool { return n.Node == 0 }
	return slices.DeleteFunc(slices.Clone(nodes), func(n node) bool { return !isFirst(n) }), slices.DeleteFunc(slices.Clone(nodes), isFirst)
}

// outlastGrace pauses all but the first node of every operator, for longer than their grace. Each first node
// then wants its siblings' shards, and all the siblings come back at one moment. Writes must resume unaided.
func (s *saboteur) outlastGrace(ctx context.Context, operators []int) {
	s.reconfigure(ctx, operators, setGrace(shortGrace))
	s.recover(ctx)
	_, rest := splitFirst(s.nodesOf(operators))
	start := now()
	s.do(rest, send(syscall.SIGSTOP))
	time.Sleep(noticedGone + 2*shortGrace*time.Second)
	s.do(rest, send(syscall.SIGCONT))
	s.run.Partial = append(s.run.Partial, span{start, now()})
	time.Sleep(2 * time.Second) // or all would seem to vote, before any has acted on what it concluded
	s.recover(ctx)
	s.reconfigure(ctx, operators, setGrace(0))
}

// recoverWithoutFirst has all five run `node recover` while the only copies of the latest writes are on nodes that are down.
// No disk is lost, so the recovery must wait for those nodes, and lose nothing.
func (s *saboteur) recoverWithoutFirst(ctx context.Context, operators []int) {
	holders, behind := operators[:3], operators[3:]
	s.kill(behind...)
	s.relyOn(ctx, holders, "before a recovery")
	first, rest := splitFirst(s.nodesOf(holders))
	s.kill(holders...)
	start := now()
	s.do(rest, setGrace(shortGrace))
	s.do(slices.Concat(rest, s.nodesOf(behind)), s.start)
	s.mergeDisks(ctx, operators, func() {
		time.Sleep(s.outage)
		s.do(first, s.start)
		s.run.Partial = append(s.run.Partial, span{start, now()})
	})
	s.recover(ctx)
	s.reconfigure(ctx, holders, setGrace(0))
}
