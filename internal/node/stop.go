package node

import (
	"context"
	"slices"
	"time"

	"noterelay.example/noterelay/internal/node/loop"
	"noterelay.example/noterelay/internal/node/status"
	"noterelay.example/noterelay/internal/pause"
	"noterelay.example/noterelay/internal/protocol"
)

// markWithin bounds the wait for the marks of a clean stop, which a stuck disk would never save.
const markWithin = 10 * time.Second

// stopCleanly answers the writes under way, and leaves the marks with which the node can vote again after a reboot.
func stopCleanly(ctx context.Context, cfg Config, n *status.Node) {
	n.Loops.Post(func(core *protocol.Core) { core.CallRoll(cfg.DurableCounter != "") })
	draining, cancel := context.WithTimeout(ctx, cfg.StopWithin)
	defer cancel()
	n.Server.Drain(draining)

	ctx, cancel = context.WithTimeout(ctx, markWithin)
	defer cancel()
	n.Loops.Post((*protocol.Core).Stop)
	for {
		if stopped, asked := loop.GetAll(ctx, n.Loops, (*protocol.Core).Stopped); asked && !slices.Contains(stopped, false) {
			return
		}
		if !pause.For(ctx, 5*time.Millisecond) {
			cfg.Log.Warn("the stop was not saved, so a reboot now counts as a power cut")
			return
		}
	}
}
