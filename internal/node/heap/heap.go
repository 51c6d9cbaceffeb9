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
	"runtime/debug"
	"runtime/metrics"
	"time"

	"noterelay.example/noterelay/internal/pause"
)

const (
	// softLimit is where the collector starts to work harder. With the store's cache it is under 1 GiB.
	softLimit = 880 << 20
	// quietGrowth is how many times its live size a heap may reach at any load.
	quietGrowth = 5

	busyRate     = 24 << 20 // bytes allocated a second
	garbageFor   = 10       // seconds between a busy node's collections, if there is room
	touchedFor   = 4        // seconds of allocation that are ready ahead
	lookEvery    = 100 * time.Millisecond
	forgetsShare = 128 // of the rate at each look, which halves it in 9 s
)

// A usage is the heap at one look. All are bytes.
type usage struct {
	live      int64 // at the last collection
	resident  int64
	touched   int64 // of the region
	allocated int64 // ever
	recent    int64 // allocated in about the last second
	rate      int64 // the highest of those, lately
	at        time.Time
}

// Tune steers the collector until ctx ends. Go's memory stays within ceiling. An administrator's GOGC is left as it is.
func Tune(ctx context.Context, ceiling int64) {
	region := reserve(min(ceiling, softLimit))
	ownPercent := os.Getenv("GOGC") == ""
	var u usage
	var percent, limit int64
	for more := true; more; more = pause.For(ctx, lookEvery) {
		u = u.next()
		u.touched = region.touched
		// Each of these stops the world, so they are called only for a change that matters.
		if next := u.limit(ceiling); next != limit {
			limit = next
			debug.SetMemoryLimit(limit)
		}
		if next := u.percent(ceiling); ownPercent && (next > percent*17/16 || next < percent*15/16) {
			percent = next
			debug.SetGCPercent(int(percent))
		}
		switch {
		case u.rate >= busyRate:
			region.touch(min(u.resident+touchedFor*u.rate, u.wanted(ceiling)), lookEvery)
		case u.rate < busyRate/2 && region.touched > 0:
			region.release()
			u = usage{}.next() // releasing allocates, which is no load
		}
	}
}

func (u usage) next() usage {
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/allocs:bytes"},
		{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"},
	}
	metrics.Read(samples)
	read := func(i int) int64 { return int64(samples[i].Value.Uint64()) }
	next := usage{live: read(0), allocated: read(1), resident: read(2) - read(3), at: time.Now()}
	if !u.at.IsZero() {
		next.recent = int64(float64(u.recent)*math.Exp(-next.at.Sub(u.at).Seconds())) + next.allocated - u.allocated
		next.rate = max(next.recent, u.rate-u.rate/forgetsShare)
	}
	return next
}

// limit stays well above the live heap, as far as the ceiling allows. An overload fills every
// bounded queue, and under a fixed limit the collector would then take the CPU needed to empty them.
func (u usage) limit(ceiling int64) int64 { return min(ceiling, max(softLimit, u.live*3/2)) }

// wanted is the size at which the heap is best collected. It keeps clear of the limit,
// near which Go hands back free pages after every collection, and then faults them in again.
func (u usage) wanted(ceiling int64) int64 {
	goal := quietGrowth * u.live
	if u.rate >= busyRate {
		goal = max(goal, u.live+garbageFor*u.rate)
	}
	return min(goal, u.limit(ceiling)/8*7)
}

// goal is the size at which the heap is collected. Where fresh pages are slow to come,
// as in some virtual machines, a busy node collects early and does not run into them.
func (u usage) goal(ceiling int64) int64 {
	if u.touched == 0 {
		return u.wanted(ceiling)
	}
	return min(u.wanted(ceiling), max(u.touched, 2*u.live))
}

// percent is the GOGC that gives the goal. A heap that has outgrown the goal is left to the limit.
func (u usage) percent(ceiling int64) int64 {
	u.live = max(u.live, 4<<20) // Go takes no heap for smaller
	return max(100*(u.goal(ceiling)-u.live)/u.live, 50)
}
