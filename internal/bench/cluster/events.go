package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"noterelay.example/noterelay/internal/bench/history"
	"noterelay.example/noterelay/internal/bench/workload"
)

const (
	// recoveryLimit is how long after the clock stops an operator may take to vote again.
	recoveryLimit = 3 * time.Minute
	// churnAway is the longest that a churned node stays down.
	churnAway   = 4.5
	churnStream = 1 << 62
)

// A Recovery says how long an operator took to vote again after an event was undone.
type Recovery struct {
	At          workload.Seconds `json:"at_s"`
	Do          workload.Action  `json:"do"`
	Operator    int              `json:"operator"`
	Node        *int             `json:"node,omitempty"`
	VotingAfter *float64         `json:"voting_after_s"` // nil if it never did
}

// Recoveries lists the events on nodes, in order.
func (c *Cluster) Recoveries() []Recovery {
	return slices.SortedStableFunc(slices.Values(c.recoveries), func(a, b Recovery) int { return cmp.Compare(a.At, b.At) })
}

// A player plays events against a clock.
type player struct {
	*Cluster
	start time.Time
}

// reach waits for a time on the clock, and reports whether the run goes on.
func (p player) reach(ctx context.Context, at workload.Seconds) bool {
	return at.Reach(ctx, p.start)
}

// targets returns one node, or else all of an operator's processes.
func (p player) targets(e workload.Event) []*member {
	nodes := p.members[*e.Operator*p.Shape.NodesPerOperator:][:p.Shape.NodesPerOperator]
	if e.Node != nil {
		return nodes[*e.Node:][:1]
	}
	gateways := p.members[p.Shape.Operators*p.Shape.NodesPerOperator:][*e.Operator*p.Shape.GatewaysPerOperator:][:p.Shape.GatewaysPerOperator]
	return slices.Concat(nodes, gateways)
}

// play causes one event and undoes it. Its number tells its files from other events'.
func (p player) play(ctx context.Context, number int, e workload.Event) {
	if e.Do == workload.Rollback && p.reach(ctx, e.At-e.DiskAge) {
		p.report(p.snapshot(ctx, number, p.targets(e)))
	}
	if !p.reach(ctx, e.At) {
		return
	}
	if e.Do == workload.Wipe || e.Do == workload.Rollback {
		if !p.takeTurnToLoseData(ctx, &e) {
			return
		}
		defer p.dataIsBack(*e.Operator)
	}
	p.options.Log("%6.1f s: %v", time.Since(p.start).Seconds(), e)
	took := p.inflict(ctx, number, e)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.recoveries = append(p.recoveries, Recovery{e.At, e.Do, *e.Operator, e.Node, took})
}

// inflict records the fault, and returns the seconds from its end until the operator voted.
func (p player) inflict(ctx context.Context, number int, e workload.Event) *float64 {
	targets := p.targets(e)
	fault := history.Fault{Operator: uint8(*e.Operator), Impaired: history.Span{From: history.Now(), To: history.Never}}
	defer func() { p.record.Faults.Add(fault) }()

	err := p.begin(ctx, number, &e, targets)
	p.report(err)
	began := history.Now()
	if !p.reach(ctx, p.workload.End(e)) {
		return nil
	}
	undone := time.Now()
	if err == nil && e.Do != workload.Slow && len(targets) >= p.Shape.NodesPerOperator {
		fault.Down = history.Span{From: began, To: history.At(undone)}
	}
	p.report(p.undo(ctx, &e, targets))

	ctx, cancel := context.WithDeadline(ctx, p.start.Add(p.workload.Duration.Duration()+recoveryLimit))
	defer cancel()
	err = p.awaitVoting(ctx, targets)
	voting := time.Now()
	if errors.Is(err, context.DeadlineExceeded) {
		err = fmt.Errorf("operator %d never voted again after %q at %.1f s", *e.Operator, e.Do, e.At)
	}
	p.report(err)
	if err != nil {
		return nil
	}
	fault.Impaired.To = history.At(voting)
	return new(float64(voting.Sub(undone).Milliseconds()) / 1000)
}

// takeTurnToLoseData delays a drawn event for as long as it would take the data
// of more than a minority. It reports false if the run ends first.
func (p player) takeTurnToLoseData(ctx context.Context, e *workload.Event) bool {
	for ; e.At < p.workload.Duration && p.reach(ctx, e.At); e.At += 0.1 {
		p.mu.Lock()
		allowed := !e.Drawn || p.lostData[*e.Operator] > 0 || 2*(len(p.lostData)+1) < p.Shape.Operators
		if allowed {
			p.lostData[*e.Operator]++
		}
		p.mu.Unlock()
		if allowed {
			return true
		}
	}
	return false
}

func (p player) dataIsBack(operator int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.lostData[operator]--
	if p.lostData[operator] == 0 {
		delete(p.lostData, operator)
	}
}

func (p player) churn(ctx context.Context, number int, e workload.Event) {
	var kills sync.WaitGroup
	defer kills.Wait()
	draw := p.workload.Rand(churnStream + uint64(number))
	if p.reach(ctx, e.At) {
		p.options.Log("%6.1f s: %v", e.At, e)
	}
	for at := e.At; at < p.workload.End(e) && p.reach(ctx, at); at += workload.Seconds(1 / e.NodesPerS) {
		m := p.members[draw.IntN(p.Shape.Operators*p.Shape.NodesPerOperator)]
		kill := workload.Event{At: at, Do: workload.Kill, Operator: &m.Operator, Node: &m.Index, For: new(workload.Seconds(churnAway * draw.Float64()))}
		kills.Go(func() { p.inflict(ctx, number, kill) })
	}
}
