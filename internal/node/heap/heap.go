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
	gapShare    = 16      // Go's bookkeeping leaves gaps between objects
)

// A Plan is in bytes. The size and the budget give way while about two thirds of the heap are live, or more.
type Plan struct {
	Size    int64 // of the objects, live or not, at which they are collected
	Budget  int64 // for all that Go holds: also stacks, its own records, and the gaps between objects
	Ceiling int64 // for the same, however much is live
}

// SizeWithin returns the largest size at which Keep takes no more than a budget.
func SizeWithin(budget int64) int64 { return budget / (gapShare + 1) * gapShare }

// Keep holds the heap at its size until ctx ends.
func Keep(ctx context.Context, plan Plan, turn Turn) {
	space := reserve(plan.Size + plan.Size/gapShare)
	fit := plan.fitter(math.MaxInt64)
	fit()
	go space.keepResident(ctx)
	go turn.collectInTurn(ctx)
	for pause.For(ctx, turnLength) {
		fit()
	}
}

// Bound is Keep for a heap that takes memory only as it needs it. It grows by at most a percent between collections.
func Bound(ctx context.Context, plan Plan, mostGrowth int64) {
	fit := plan.fitter(mostGrowth)
	for fit(); pause.For(ctx, turnLength); {
		fit()
	}
}

// fitter returns what adapts the collector to the live heap.
func (p Plan) fitter(mostGrowth int64) func() {
	var lastLimit, lastPercent int64
	return func() { // each setting stops the world
		now := readUsage()
		if limit := p.limit(now, lastLimit); limit != lastLimit {
			lastLimit = limit
			debug.SetMemoryLimit(limit)
		}
		if percent := min(growth(p.Size, now.live), mostGrowth); percent != lastPercent {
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

// A usage is what Go holds at one moment. What is beside the objects cannot be handed back.
type usage struct{ live, beside, held int64 }

func readUsage() usage {
	const total, released = "/memory/classes/total:bytes", "/memory/classes/heap/released:bytes"
	return usage{
		live:   read("/gc/heap/live:bytes"),
		beside: read(total, released, "/memory/classes/heap/free:bytes", "/memory/classes/heap/objects:bytes"),
		held:   read(total, released),
	}
}

// limit returns Go's next memory limit: the budget, unless what is live needs more. The percent alone bounds nothing.
// Go applies it to whatever the next collection finds live, which may be many times as much, and it counts no gaps.
//
// A limit falls no faster than Go hands memory back, or Go would collect without a pause meanwhile.
func (p Plan) limit(now usage, last int64) int64 {
	step := p.Size / 16 // so that the limit seldom changes
	above := func(bytes int64) int64 { return (bytes/step + 1) * step }
	needed := above(now.live + now.live*leastGrowth/100 + now.beside + step)
	return min(max(p.Budget, needed, min(above(now.held), last)), p.Ceiling)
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
