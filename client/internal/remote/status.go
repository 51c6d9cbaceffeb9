package remote

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"noterelay.example/noterelay/client/internal/link"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/greet"
	"noterelay.example/noterelay/internal/outlook"
)

const statusTimeout = 2 * time.Second

var errSilent = errors.New("it did not answer in time")

// A Status tells how the network is doing.
type Status struct {
	Majority  bool // in every shard, so that writes can succeed
	Stalled   int  // the shards in which no operator that answered can take a write
	NoRoom    int  // the others in which too many disks are full: new notes are refused, and recipients can still consume
	Operators []OperatorStatus
}

// An OperatorStatus is one operator's part of a Status.
type OperatorStatus struct {
	Operator  int
	Voting    bool         // reachable, and caught up in every shard
	NoRoom    int          // the shards in which it has a majority, and declines new notes for its own disk or for the others'
	DiskHung  bool         // a disk of its own does not answer
	Unsteady  bool         // it votes, but lacks some of what it missed, or is stopping
	Copy      outlook.Copy // whether it holds all that was saved, by its own word
	Health    wire.Health
	RoundTrip time.Duration
	Err       error // why it did not answer
}

// Status asks every operator at once, and waits at most 2 s for each. If they tell of a handover, it asks again.
//
// Where the operators decline to answer, as they do for a token that has ended, their Err is a *Problem.
// The lack of a Majority then says nothing of the network.
func (c *Conn) Status(ctx context.Context) Status {
	known := c.Net.Generation()
	operators := make([]OperatorStatus, len(c.Net.Operators))
	c.askOperators(ctx, operators)
	if c.Net.Generation() > known { // some were asked at a seat's old holder
		clear(operators)
		c.askOperators(ctx, operators)
	}
	// Those that answered may have learnt only by being asked that the silent ones do not hear them either.
	if slices.ContainsFunc(operators, func(o OperatorStatus) bool { return errors.Is(o.Err, errSilent) }) {
		again := slices.Clone(operators)
		c.askOperators(ctx, again)
		if ctx.Err() == nil {
			operators = again
		}
	}
	health := make([]*wire.Health, len(operators))
	for i := range operators {
		if operators[i].Err == nil {
			health[i] = &operators[i].Health
		}
	}
	network := outlook.Gather(c.Net, health)
	for i := range operators {
		standing := network.Operator(i)
		o := &operators[i]
		o.NoRoom, o.DiskHung, o.Unsteady, o.Health.Stance = standing.NoRoom, standing.DiskHung, standing.Unsteady, nil
		o.Copy = standing.Copy
	}
	refused := network.Refusals()
	return Status{Majority: refused.NoMajority == 0, Stalled: refused.NoMajority, NoRoom: refused.NoRoom, Operators: operators}
}

// askOperators fills in the status of each operator that has not failed yet.
func (c *Conn) askOperators(ctx context.Context, operators []OperatorStatus) {
	ctx, cancel := context.WithTimeoutCause(ctx, statusTimeout, errSilent)
	defer cancel()
	var asking sync.WaitGroup
	for i := range operators {
		if operators[i].Err == nil {
			asking.Go(func() { operators[i] = c.statusOf(ctx, i) })
		}
	}
	asking.Wait()
}

func (c *Conn) statusOf(ctx context.Context, operator int) OperatorStatus {
	if !slices.Contains(c.Pool.Operators, operator) {
		return OperatorStatus{Operator: operator, Err: errors.New("not asked: the client is limited to other operators")}
	}
	status, err := greet.AnySeed(ctx, c.Net, operator, func(ctx context.Context, seed string) (OperatorStatus, error) {
		return c.askHealth(ctx, operator, seed)
	})
	status.Operator, status.Err = operator, err
	return status
}

func (c *Conn) askHealth(ctx context.Context, operator int, seed string) (OperatorStatus, error) {
	pool := c.Pool.AtSeed(operator, seed)
	defer pool.Close()
	health, _, err := link.Do[*wire.Health](ctx, pool, link.Call{Body: &wire.Status{}, OneDial: true}, nil)
	began := time.Now()
	if err == nil {
		_, _, err = link.Do[*wire.Pong](ctx, pool, link.Call{Body: &wire.Ping{}, OneDial: true}, nil)
	}
	if err != nil {
		return OperatorStatus{}, err
	}
	return OperatorStatus{Voting: int(health.Shards) == c.Net.Shards, Health: *health, RoundTrip: time.Since(began)}, nil
}
