package heap

import (
	"context"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"noterelay.example/noterelay/internal/pause"
)

const (
	// markTime is about how long a collection takes a third of the cores. Its sweep mostly finds idle time.
	markTime = 70 * time.Millisecond
	// turnLength covers a collection, and working off what queued behind it.
	turnLength = 200 * time.Millisecond
)

var collecting atomic.Bool

// Collecting reports whether the process has just begun a collection. It never holds for long, so work may wait for that.
func Collecting() bool { return collecting.Load() }

// A Turn is one operator's share of the time for collecting garbage.
//
// All operators store the same notes, so left alone their heaps fill up together, and a note then waits
// at each of them. Turns go by the time of day. A wrong clock costs only that wait.
type Turn struct{ Operator, Operators int }

// until returns how long it is to the start of the next turn.
func (t Turn) until(now time.Time) time.Duration {
	round := turnLength * time.Duration(t.Operators)
	sinceLast := (time.Duration(now.UnixNano()) - turnLength*time.Duration(t.Operator)) % round
	return round - sinceLast
}

// collectInTurn starts a collection in the last turn before Go would start one by itself.
// A heap that will not last until then is collected out of turn, since timers stall in one that Go starts.
func (t Turn) collectInTurn(ctx context.Context) {
	allocated := slices.Repeat([]int64{read("/gc/heap/allocs:bytes")}, t.Operators) // at each turn of the last round
	for pause.For(ctx, Turn{Operators: 1}.until(time.Now())) {
		now, since := read("/gc/heap/allocs:bytes"), allocated[t.Operators-1]
		if t.isAt(time.Now()) {
			since = allocated[0]
		}
		collectIfDue(now - since)
		allocated = append(allocated[1:], now)
	}
}

// CollectEarly starts each collection while there is room for so long's garbage, until ctx ends.
//
// Go's own start comes too late if the last collections found the process idle.
// Every goroutine that allocates must then stop and mark.
func CollectEarly(ctx context.Context, lead time.Duration) {
	allocated := slices.Repeat([]int64{read("/gc/heap/allocs:bytes")}, int(lead/turnLength)+1)
	for pause.For(ctx, turnLength) {
		now := read("/gc/heap/allocs:bytes")
		collectIfDue(now - allocated[0])
		allocated = append(allocated[1:], now)
	}
}

func collectIfDue(lately int64) {
	live := read("/gc/heap/live:bytes")
	garbage := read("/memory/classes/heap/objects:bytes") - live
	if due(garbage, read("/gc/heap/goal:bytes")-live, lately) {
		collectNow()
	}
}

func (t Turn) isAt(now time.Time) bool { return t.until(now) > turnLength*time.Duration(t.Operators-1) }

func collectNow() {
	collecting.Store(true)
	defer collecting.Store(false)
	defer time.AfterFunc(markTime, func() { collecting.Store(false) }).Stop()
	defer keepTimers()()
	runtime.GC()
}

// due reports whether the room for garbage will run out before the next turn, given what was made since the last.
// It allows for a quarter more, and for Go's starting a few percent early. To collect a heap that is under half full would cost more than turns save.
func due(garbage, room, lately int64) bool {
	return lately > 0 && garbage+lately+max(lately/4, room/20) >= room && garbage >= room/2
}
