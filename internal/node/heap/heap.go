// Package heap gives a process a heap of a steady size.
//
// Two things stall a busy node for tens of milliseconds: a collection, and the first touch of a fresh
// page, which in a virtual machine can cost 5 ms for each MiB. So a node takes its whole heap when it
// starts, and collects only when that is nearly full, and only in its operator's turn. See journal/data-path.md.
package heap

import (
	"context"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"golang.org/x/sys/unix"

	"noterelay.example/noterelay/internal/pause"
)

const (
	// leastGrowth is in percent of the live heap. An overload fills every bounded queue, and in
	// a heap that could not grow, the collector would then take the CPU needed to empty them.
	leastGrowth = 50
	leastLive   = 4 << 20 // Go counts a smaller heap as this large
)

// Keep holds the heap at a size until ctx ends, or lets it grow past that while over two thirds of it are live.
func Keep(ctx context.Context, size int64, turn Turn) {
	go reserve(size + size/16).keepResident(ctx) // Go's bookkeeping leaves gaps between objects
	go turn.collectInTurn(ctx)
	for last := int64(0); ; {
		if percent := growth(size, read("/gc/heap/live:bytes")); percent != last {
			last = percent
			debug.SetGCPercent(int(percent)) // which stops the world
		}
		if !pause.For(ctx, turnLength) {
			return
		}
	}
}

func read(metric string) int64 {
	sample := []metrics.Sample{{Name: metric}}
	metrics.Read(sample)
	return int64(sample[0].Value.Uint64())
}

// growth returns the percent by which a heap may grow before it is collected.
func growth(size, live int64) int64 {
	return max(100*size/max(live, leastLive)-100, leastGrowth)
}

// keepResident touches the region with the time that the node's work leaves. It does
// so again now and then, since Go hands pages back after a quiet spell.
func (r region) keepResident(ctx context.Context) {
	const again, nicest = 10 * time.Second, 19
	runtime.LockOSThread()                                         // for good, so that the thread ends with this goroutine
	_ = unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), nicest) // anyone may lower a priority
	for more := true; more; more = pause.For(ctx, again) {
		r.advise(unix.MADV_POPULATE_WRITE)
	}
}
