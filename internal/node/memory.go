package node

import (
	"context"
	"math"

	"noterelay.example/noterelay/internal/node/heap"
	"noterelay.example/noterelay/internal/store"
)

// TuneMemory steers the collector of a process that runs one node, until ctx ends. It keeps to the limits.
func (l Limits) TuneMemory(ctx context.Context) { heap.Tune(ctx, l.heapCeiling()) }

// heapCeiling leaves room for what else a container counts: the program, the sockets' buffers and files that are being written.
func (l Limits) heapCeiling() int64 {
	if l.Memory == 0 {
		return math.MaxInt64
	}
	return l.Memory/4*3 - store.CacheBytes(l.Memory)
}
