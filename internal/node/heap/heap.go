// Package heap steers the memory of a process that runs one node.
//
// Two things stall a busy node for tens of milliseconds: a collection, and the first touch
// of fresh pages. So its heap gets room for several seconds of garbage, in huge pages that
// are touched ahead of the allocator. A quiet node has no use for that, and gives it back.
package heap

import (
	"context"
	"math"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/prometheus/procfs"

	"noterelay.example/noterelay/internal/pause"
)

const (
	// The process aims to stay within budget, which leaves a margin under 1 GiB. Go gets what is left of it
	// beside the program and Pebble's memory, but never less than leastLimit.
	budget     = 980 << 20
	leastLimit = 640 << 20
	// quietGrowth is how many times its live size a heap may reach at any load.
	quietGrowth = 5

	busyRate     = 24 << 20 // bytes allocated a second
	garbageFor   = 10       // seconds between a busy node's collections, if there is room
	touchedFor   = 4        // seconds of allocation that are ready ahead
	lookEvery    = 100 * time.Millisecond
	forgetsShare = 128 // of a peak at each look, which halves it in 9 s
)

// A usage is the heap at one look. Sizes are bytes.
type usage struct {
	at     time.Time
	cycles int64 // of the collector, so far
	live   int64 // at the last of them
	added  int64 // since then

	resident  int64
	touched   int64 // of the region
	outside   int64 // of Go's memory, at the most lately
	allocated int64 // ever
	recent    int64 // allocated in about the last second
	rate      int64 // the highest of those, lately
}

// Tune steers the collector until ctx ends. Go's memory stays within ceiling. An administrator's GOGC is left as it is.
//
// Go starts a collection as late as it can, and then makes whoever allocates help to finish it
// in time: the loop, and the readers. So while a node is busy, Tune starts each one itself,
// well short of the limit, which is all that Go then aims at.
func Tune(ctx context.Context, ceiling int64) {
	region := reserve(min(ceiling, budget))
	steers := os.Getenv("GOGC") == ""
	setLimit, setPercent := ifChanged(debug.SetMemoryLimit), ifChanged(debug.SetGCPercent)
	var u usage
	for more := true; more; more = pause.For(ctx, lookEvery-time.Since(u.at)) {
		u = u.next(region.touched)
		setLimit(u.limit(ceiling))
		switch {
		case u.rate >= busyRate:
			region.touch(min(u.resident+touchedFor*u.rate, u.wanted(ceiling)), lookEvery)
		case u.rate < busyRate/2 && region.touched > 0:
			region.release()
			u = usage{}.next(0) // releasing allocates, which is no load
		}
		switch {
		case !steers:
		case u.touched == 0:
			setPercent(100 * (quietGrowth - 1))
		default:
			setPercent(-1)
			if u.live+u.added >= u.goal(ceiling) {
				runtime.GC()
			}
		}
	}
}

// ifChanged spares the calls of a setting that would change nothing, since each stops the world.
func ifChanged[T comparable](set func(T) T) func(T) {
	var last T
	return func(value T) {
		if value != last {
			last = value
			set(value)
		}
	}
}

func (u usage) next(touched int64) usage {
	samples := []metrics.Sample{
		{Name: "/gc/cycles/total:gc-cycles"}, {Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/allocs:bytes"},
		{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"},
	}
	metrics.Read(samples)
	read := func(i int) int64 { return int64(samples[i].Value.Uint64()) }
	next := usage{at: time.Now(), cycles: read(0), live: read(1), allocated: read(2), resident: read(3) - read(4), touched: touched}
	next.outside = max(processResident()-max(next.resident, touched), u.outside-u.outside/forgetsShare)
	if u.at.IsZero() {
		return next
	}
	fresh := next.allocated - u.allocated
	next.added = fresh
	if next.cycles == u.cycles {
		next.added += u.added
	}
	next.recent = int64(float64(u.recent)*math.Exp(-next.at.Sub(u.at).Seconds())) + fresh
	next.rate = max(next.recent, u.rate-u.rate/forgetsShare)
	return next
}

// processResident returns all the memory that the process holds, or 0 where the system does not say.
func processResident() int64 {
	self, _ := procfs.Self() // without it Stat fails
	stat, _ := self.Stat()
	return int64(stat.ResidentMemory())
}

// limit is where the collector starts to work harder. It stays well above the live heap, as far as the ceiling allows.
// An overload fills every bounded queue, and under a fixed limit the collector would then take the CPU needed to empty them.
func (u usage) limit(ceiling int64) int64 {
	const step = 16 << 20 // since each change stops the world
	return min(ceiling, max((budget-u.outside)/step*step, leastLimit, u.live*3/2))
}

// wanted is the size at which a busy node's heap is best collected. It keeps clear of the limit,
// near which Go hands back free pages after every collection, and then faults them in again.
func (u usage) wanted(ceiling int64) int64 {
	return min(max(quietGrowth*u.live, u.live+garbageFor*u.rate), u.limit(ceiling)/6*5)
}

// goal is the size at which it is collected. Where fresh pages are slow to come, as in some virtual
// machines, that is sooner. It leaves room for what is allocated until the collection has freed anything.
// A heap that has next to no room to grow is left to the limit.
func (u usage) goal(ceiling int64) int64 {
	overrun := max(u.rate/2-u.limit(ceiling)/10, 0) // wanted has that much to spare
	return max(min(u.wanted(ceiling), u.touched)-overrun, 2*u.live)
}
