package node

import (
	"context"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"noterelay.example/noterelay/internal/pause"
)

const (
	memoryGoal = 690 << 20 // where the collector starts to work harder; with the store's cache, under 1 GiB
	gcPercent  = 400
)

// TuneMemory steers the collector of a process that runs one node, until ctx ends.
func TuneMemory(ctx context.Context) {
	debug.SetGCPercent(gcPercent)
	live, limit := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}, int64(0)
	for more := true; more; more = pause.For(ctx, 500*time.Millisecond) {
		metrics.Read(live)
		if next := memoryLimit(live[0].Value.Uint64()); next != limit {
			limit = next
			debug.SetMemoryLimit(limit)
		}
	}
}

// memoryLimit stays well above the live heap. An overload fills every bounded queue,
// and under a fixed limit the collector would then take the CPU needed to empty them.
func memoryLimit(live uint64) int64 { return max(memoryGoal, int64(live)*3/2) }
