package client

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"noterelay.example/noterelay/client/internal/link"
	"noterelay.example/noterelay/internal/format/wire"
)

const statusTimeout = 2 * time.Second

// A Status tells how the network is doing.
type Status struct {
	Majority  bool // of the operators are voting
	Operators []OperatorStatus
}

// An OperatorStatus is one operator's part of a Status.
type OperatorStatus struct {
	Operator  int
	Voting    bool // reachable, and caught up in every shard
	Health    Health
	RoundTrip time.Duration
	Err       error // why it did not answer
}

// Status asks every operator at once, and waits at most 2 s for each. If they tell of a handover, it asks again.
func (c *Client) Status(ctx context.Context) Status {
	known := c.net.Generation()
	operators := c.askOperators(ctx)
	if c.net.Generation() > known { // some were asked at a seat's old holder
		operators = c.askOperators(ctx)
	}
	voting := 0
	for _, operator := range operators {
		if operator.Voting {
			voting++
		}
	}
	return Status{voting >= c.net.Majority(), operators}
}

func (c *Client) askOperators(ctx context.Context) []OperatorStatus {
	ctx, cancel := context.WithTimeoutCause(ctx, statusTimeout, errors.New("it did not answer in time"))
	defer cancel()
	operators := make([]OperatorStatus, len(c.net.Operators))
	var asking sync.WaitGroup
	for i := range operators {
		asking.Go(func() { operators[i] = c.statusOf(ctx, i) })
	}
	asking.Wait()
	return operators
}

func (c *Client) statusOf(ctx context.Context, operator int) OperatorStatus {
	if !slices.Contains(c.pool.Operators, operator) {
		return OperatorStatus{Operator: operator, Err: errors.New("not asked: the client is limited to other operators")}
	}
	pool := c.pool.Aside(operator)
	defer pool.Close()
	health, _, err := link.Do[*wire.Health](ctx, pool, link.Call{Body: &wire.Status{}, OneDial: true}, nil)
	began := time.Now()
	if err == nil {
		_, _, err = link.Do[*wire.Pong](ctx, pool, link.Call{Body: &wire.Ping{}, OneDial: true}, nil)
	}
	if err != nil {
		return OperatorStatus{Operator: operator, Err: err}
	}
	return OperatorStatus{Operator: operator, Voting: int(health.Shards) == c.net.Shards, Health: *health, RoundTrip: time.Since(began)}
}
