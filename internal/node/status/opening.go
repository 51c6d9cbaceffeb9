package status

import (
	"context"
	"time"

	"noterelay.example/noterelay/internal/pause"
)

const probeEvery = time.Second

// ProbeWhileClosed tries the disk for as long as no node runs on it, until ctx ends.
// A large store is slow to open, so the time that that takes cannot tell whether the disk hangs.
func (p *Process) ProbeWhileClosed(ctx context.Context) error {
	for pause.For(ctx, probeEvery) {
		if p.Running.Load() == nil {
			p.probing.Store(new(time.Now()))
			p.Disk.Touch()
			p.probing.Store(nil)
		}
	}
	return nil
}

// stalled returns how long the process has been waiting for its disk.
func (p *Process) stalled() time.Duration {
	if n := p.Running.Load(); n != nil {
		return n.Loops.Stalled()
	}
	if since := p.probing.Load(); since != nil {
		return time.Since(*since)
	}
	return 0
}
