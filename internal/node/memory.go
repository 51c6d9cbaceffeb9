package node

import (
	"context"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	memoryGoal = 750 << 20 // where the collector starts to work harder; with the store's cache, under 1 GiB
	gcPercent  = 300
	busyHeap   = 32 << 20 // a smaller heap is marked before anyone has waited long
)

// TuneMemory steers the collector of a process that runs one node, until ctx ends.
//
// Left alone, the collector starts so late that every goroutine must stop and help it.
// So a collection is started well before that, and then takes only its quarter of the cores.
func TuneMemory(ctx context.Context) {
	debug.SetGCPercent(gcPercent)
	heap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/goal:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}}
	limit, wait := int64(0), time.Duration(0)
	for pause(ctx, wait) {
		metrics.Read(heap)
		live, goal, used := heap[0].Value.Uint64(), heap[1].Value.Uint64(), heap[2].Value.Uint64()
		if next := memoryLimit(live); next != limit {
			limit = next
			debug.SetMemoryLimit(limit)
		}
		if wait = 500 * time.Millisecond; live < busyHeap {
			continue
		}
		if wait = 25 * time.Millisecond; used > live && goal > live && used-live > (goal-live)*3/5 {
			runtime.GC()
		}
	}
}

// memoryLimit stays well above the live heap. An overload fills every bounded queue,
// and under a fixed limit the collector would then take the CPU needed to empty them.
func memoryLimit(live uint64) int64 { return max(memoryGoal, int64(live)*3/2) }
