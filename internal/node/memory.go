package node

import (
	"context"
	"math"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"noterelay.example/noterelay/internal/pause"
	"noterelay.example/noterelay/internal/store"
)

const (
	memoryGoal = 690 << 20 // where the collector starts to work harder; with the store's cache, under 1 GiB
	gcPercent  = 400
)

// TuneMemory steers the collector of a process that runs one node, until ctx ends.
// It keeps to the limits, and leaves an administrator's GOGC as it is.
func (l Limits) TuneMemory(ctx context.Context) {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gcPercent)
	}
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	applied := int64(0)
	for more := true; more; more = pause.For(ctx, 500*time.Millisecond) {
		metrics.Read(live)
		if next := l.heapLimit(live[0].Value.Uint64()); next != applied {
			applied = next
			debug.SetMemoryLimit(applied)
		}
	}
}

// heapLimit stays well above the live heap, as far as the limits allow. An overload fills every
// bounded queue, and under a fixed limit the collector would then take the CPU needed to empty them.
func (l Limits) heapLimit(live uint64) int64 {
	ceiling := int64(math.MaxInt64)
	if l.Memory > 0 {
		// A container also counts the program, the sockets' buffers and files that are being written.
		ceiling = l.Memory*3/4 - store.CacheBytes(l.Memory)
	}
	return min(ceiling, max(memoryGoal, int64(live)*3/2))
}
