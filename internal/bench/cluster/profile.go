package cluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"noterelay.example/noterelay/internal/node/admin"
	"noterelay.example/noterelay/internal/pause"
)

// profileGrace is how long after the clock stops a node may take to hand over its profiles.
const profileGrace = 15 * time.Second

// profile saves a node's CPU profile of the time until end, and then its heap profile.
// A node that is killed meanwhile gives the profiles of its last start.
func (c *Cluster) profile(ctx context.Context, m *member, end time.Time) {
	ctx, cancel := context.WithDeadline(ctx, end.Add(profileGrace))
	defer cancel()
	err := c.saveProfiles(ctx, m, end)
	for errors.Is(err, admin.ErrUnreachable) && time.Now().Before(end) && pause.For(ctx, askEvery.Duration()) {
		err = c.saveProfiles(ctx, m, end)
	}
	if err != nil {
		c.options.Log("There is no profile of %v: %v", m.Node, err)
	}
}

func (c *Cluster) saveProfiles(ctx context.Context, m *member, end time.Time) error {
	port, err := m.Admin()
	if err != nil {
		return err
	}
	cpu, err := port.CPUProfile(ctx, time.Until(end))
	if err != nil {
		return err
	}
	heap, err := port.HeapProfile(ctx)
	if err != nil {
		return err
	}
	prefix := filepath.Join(c.options.Profiles, fmt.Sprintf("operator-%d-%s-%d", m.Operator, m.Kind(), m.Index))
	return errors.Join(os.WriteFile(prefix+".cpu.pprof", cpu, 0o644), os.WriteFile(prefix+".heap.pprof", heap, 0o644))
}
