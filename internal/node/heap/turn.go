package heap

import (
	"context"
	"runtime"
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
func (t Turn) collectInTurn(ctx context.Context) {
	for before := read("/gc/heap/allocs:bytes"); pause.For(ctx, t.until(time.Now())); {
		allocated := read("/gc/heap/allocs:bytes")
		live := read("/gc/heap/live:bytes")
		garbage := read("/memory/classes/heap/objects:bytes") - live
		if due(garbage, read("/gc/heap/goal:bytes")-live, allocated-before) {
			collectNow()
		}
		before = allocated
	}
}

func collectNow() {
	collecting.Store(true)
	defer collecting.Store(false)
	defer time.AfterFunc(markTime, func() { collecting.Store(false) }).Stop()
	defer keepTimers()()
	runtime.GC()
}

// due reports whether the room for garbage will run out before the next turn, given what was made since the last.
// It allows for a quarter more. To collect a heap that is under half full would cost more than turns save.
func due(garbage, room, lately int64) bool { return garbage+lately*5/4 >= room && garbage >= room/2 }
