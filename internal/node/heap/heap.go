// Package heap gives a process a heap of a steady size.
//
// Two things stall a busy node for tens of milliseconds: a collection, and the first touch of a fresh
// page, which in a virtual machine can cost 5 ms for each MiB. So a node takes its whole heap when it
// starts, and collects only when that is nearly full, and only in its operator's turn. See journal/data-path.md.
package heap

import (
	"context"
	"math"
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

// Keep holds the heap at a size until ctx ends, or lets it grow past that while over two thirds of it
// are live. Go's memory limit stays at or under the ceiling.
func Keep(ctx context.Context, size, ceiling int64, turn Turn) {
	space := reserve(size + size/16) // Go's bookkeeping leaves gaps between objects
	fit := fitter(size, ceiling, math.MaxInt64)
	fit()
	go space.keepResident(ctx)
	go turn.collectInTurn(ctx)
	for pause.For(ctx, turnLength) {
		fit()
	}
}

// Bound is Keep for a heap that takes memory only as it needs it. It grows by at most a percent between collections.
func Bound(ctx context.Context, size, ceiling, mostGrowth int64) {
	fit := fitter(size, ceiling, mostGrowth)
	for fit(); pause.For(ctx, turnLength); {
		fit()
	}
}

// fitter returns what adapts the collector to the live heap.
func fitter(size, ceiling, mostGrowth int64) func() {
	var lastLimit, lastPercent int64
	return func() { // each setting stops the world
		live := read("/gc/heap/live:bytes")
		if limit := min(backstop(size, live), ceiling); limit != lastLimit {
			lastLimit = limit
			debug.SetMemoryLimit(limit)
		}
		if percent := min(growth(size, live), mostGrowth); percent != lastPercent {
			lastPercent = percent
			debug.SetGCPercent(int(percent))
		}
	}
}

// read returns one of Go's metrics, less some others of the same moment.
func read(metric string, less ...string) int64 {
	samples := []metrics.Sample{{Name: metric}}
	for _, name := range less {
		samples = append(samples, metrics.Sample{Name: name})
	}
	metrics.Read(samples)
	value := samples[0].Value.Uint64()
	for _, sample := range samples[1:] {
		value -= sample.Value.Uint64()
	}
	return int64(value)
}

// growth returns the percent by which a heap may grow before it is collected.
func growth(size, live int64) int64 {
	return max(100*size/max(live, leastLive)-100, leastGrowth)
}

// backstop returns a memory limit a little above what the heap may grow to. The percent alone does not
// bound it: Go applies that to whatever the next collection finds live, which may be many times as much.
// It is never under what the process holds, or Go would collect without a pause until it had handed that back.
func backstop(size, live int64) int64 {
	goal := max(size, live+live*leastGrowth/100)
	const total, released = "/memory/classes/total:bytes", "/memory/classes/heap/released:bytes"
	beside := read(total, released, "/memory/classes/heap/free:bytes", "/memory/classes/heap/objects:bytes")
	step := size / 8 // so that the limit seldom changes
	return (max(goal+beside+step, read(total, released))/step + 1) * step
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
