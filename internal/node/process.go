package node

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"noterelay.example/noterelay/internal/node/admin"
	"noterelay.example/noterelay/internal/pause"
)

// A process is what outlasts a node that starts again on a damaged or a full disk.
type process struct {
	meter    *meter
	running  atomic.Pointer[node] // nil until the disk is open
	stopping atomic.Bool
}

// Run serves until ctx ends or the disk fails. A node outlives a damaged or a
// full disk: it starts again by itself, and catches up before it votes.
func Run(ctx context.Context, cfg Config) error {
	p := &process{meter: newMeter()}
	life, end := context.WithCancel(context.WithoutCancel(ctx))
	defer end()
	defer context.AfterFunc(ctx, func() { p.drain(life, cfg.StopWithin); end() })()
	group, running := errgroup.WithContext(life)
	if cfg.Admin != "" {
		server, err := admin.Listen(cfg.Admin, p.adminRoutes(cfg))
		if err != nil {
			return fmt.Errorf("open the admin port: %w", err)
		}
		group.Go(func() error { return server.Serve(running) })
	}
	group.Go(func() error { return p.keepRunning(running, cfg) })
	return group.Wait()
}

func (p *process) keepRunning(ctx context.Context, cfg Config) error {
	for {
		n, err := newNode(cfg)
		if err != nil {
			return err
		}
		n.process = p
		if err := n.survive(ctx, n.run(ctx)); err != nil || ctx.Err() != nil {
			return err
		}
		cfg.DiskIsCurrent = false
	}
}

// lastMile lets the last answers arrive. Closing a socket with unread input discards its unsent output.
const lastMile = 200 * time.Millisecond

// drain declines new requests, and waits until the writes under way are answered.
// A request that crosses the final close is not admitted, but its client cannot tell.
func (p *process) drain(ctx context.Context, within time.Duration) {
	n := p.running.Load()
	if n == nil || within == 0 {
		return
	}
	p.stopping.Store(true)
	ctx, cancel := context.WithTimeout(ctx, within)
	defer cancel()
	for n.clients.count() > 0 && pause.For(ctx, 5*time.Millisecond) && n.clients.owedAnswers() {
	}
	if n.clients.count() > 0 {
		pause.For(ctx, lastMile)
	}
}

func (cs *clients) owedAnswers() bool {
	cs.mu.RLock()
	defer cs.mu.RUnlock()
	for _, c := range cs.byID {
		c.mu.Lock()
		owed := c.owed > 0 || len(c.timed) > 0 || c.writing
		c.mu.Unlock()
		if owed {
			return true
		}
	}
	return false
}
