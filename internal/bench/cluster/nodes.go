package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"syscall"

	"noterelay.example/noterelay/internal/bench/workload"
	"noterelay.example/noterelay/internal/devnet"
	"noterelay.example/noterelay/internal/devnet/faults"
)

// killing lists the actions under which a node does not run.
var killing = []workload.Action{workload.Kill, workload.Wipe, workload.Rollback}

// under reports whether an event with one of these actions is in force.
func (m *member) under(actions ...workload.Action) bool {
	return slices.ContainsFunc(m.events, func(e *workload.Event) bool { return slices.Contains(actions, e.Do) })
}

// setConditions applies the events in force. Of two slow ones, the later counts.
func (m *member) setConditions() {
	if m.machine == nil {
		return
	}
	c := faults.Conditions{Isolated: m.under(workload.Isolate)}
	for _, e := range m.events {
		c.LossPercent, c.DiskMiBPerS = cmp.Or(e.LossPercent, c.LossPercent), cmp.Or(e.DiskMiBPerS, c.DiskMiBPerS)
	}
	m.machine.Set(c)
}

func nodesOf(members []*member) (nodes []devnet.Node) {
	for _, m := range members {
		nodes = append(nodes, m.Node)
	}
	return nodes
}

// begin returns once the event has taken hold of its targets.
func (c *Cluster) begin(ctx context.Context, number int, e *workload.Event, targets []*member) error {
	if slices.Contains(killing, e.Do) {
		// Kills that are due together must not queue for the lock, or the last
		// nodes would outlive the first by long enough to finish their writes.
		c.meter.sample(targets)
		c.report(c.Signal(syscall.SIGSTOP, nodesOf(targets)...))
	}
	defer lockAll(targets)()
	for _, m := range targets {
		m.events = append(m.events, e)
		m.setConditions()
	}
	if e.Do == workload.Pause {
		return c.Pause(ctx, nodesOf(targets)...)
	}
	if !slices.Contains(killing, e.Do) {
		return nil
	}
	err := c.Kill(ctx, nodesOf(targets)...)
	for _, m := range targets {
		err = errors.Join(err, m.damage(number, e))
	}
	return err
}

// damage does to a dead node's files what the event says.
func (m *member) damage(number int, e *workload.Event) error {
	if m.Gateway {
		return nil
	}
	if e.LoseUnsynced {
		if err := m.Reboot(); err != nil {
			return err
		}
	}
	switch e.Do {
	case workload.Wipe:
		return m.Wipe()
	case workload.Rollback:
		return m.Rollback(m.snapshotDir(number))
	}
	return nil
}

// undo lets those targets run again that no other event holds.
func (c *Cluster) undo(ctx context.Context, e *workload.Event, targets []*member) error {
	defer lockAll(targets)()
	var free []devnet.Node
	for _, m := range targets {
		m.events = slices.DeleteFunc(m.events, func(other *workload.Event) bool { return other == e })
		m.setConditions()
		if !m.under(killing...) && !m.under(workload.Pause) {
			free = append(free, m.Node)
		}
	}
	err := errors.Join(c.Signal(syscall.SIGCONT, free...), c.Start(ctx, free...))
	for _, m := range targets {
		m.crashed = m.crashed || err != nil // a node that an interrupt kept from starting has not stopped by itself
	}
	return err
}

func (m *member) snapshotDir(number int) string {
	return filepath.Join(m.Dir, fmt.Sprintf("snapshot-%d", number))
}

// snapshot copies the targets' data folders while they are frozen, so that each copy is of one moment.
func (c *Cluster) snapshot(ctx context.Context, number int, targets []*member) error {
	defer lockAll(targets)()
	for _, m := range targets {
		if m.Gateway {
			continue
		}
		err := errors.Join(c.Pause(ctx, m.Node), m.CopyData(m.snapshotDir(number)))
		if !m.under(workload.Pause) {
			err = errors.Join(err, c.Signal(syscall.SIGCONT, m.Node))
		}
		if err != nil {
			return fmt.Errorf("copy the data of %v: %w", m.Node, err)
		}
	}
	return nil
}
