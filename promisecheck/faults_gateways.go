package main

import (
	"context"
	"slices"
	"syscall"
	"time"
)

// The faults in this file need gateways. They leave the nodes alone, so writes must go on throughout.

func (s *saboteur) gatewaysOf(operators []int) (gateways []node) {
	if s.err == nil {
		gateways, s.err = s.listed("gateways.json")
	}
	return slices.DeleteFunc(gateways, func(g node) bool { return !slices.Contains(operators, g.Operator) })
}

// loseGateways kills some gateways one by one, and then all at once. To start a node that runs starts only its operator's gateways.
func (s *saboteur) loseGateways(ctx context.Context, operators []int) {
	for range 6 {
		if gateways := s.gatewaysOf(operators); len(gateways) > 0 {
			victim := gateways[s.random.IntN(len(gateways))]
			s.do([]node{victim}, send(syscall.SIGKILL), gone)
			s.do(s.nodesOf([]int{victim.Operator}), s.start)
			time.Sleep(s.hold / 2)
		}
	}
	s.do(s.gatewaysOf(operators), send(syscall.SIGKILL), gone)
	s.keepDown(ctx, nil)
	s.do(s.nodesOf(operators), s.start)
}

// pauseGateways freezes gateways with requests in them, which reach the nodes late.
func (s *saboteur) pauseGateways(ctx context.Context, operators []int) {
	gateways := s.gatewaysOf(operators)
	s.do(gateways, send(syscall.SIGSTOP))
	s.keepDown(ctx, nil)
	s.do(gateways, send(syscall.SIGCONT))
}
