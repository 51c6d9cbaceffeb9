package loop

import (
	"context"
	"fmt"
	"os"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"

	"noterelay.example/noterelay/internal/pause"
)

// Waking, syncing and signing cost the same for one note as for fifty. Many nodes on one machine
// can spend all its CPU on that, and starve the few that hold busy desks. So while its
// threads wait long for a core, each node rests between turns, and its input gathers.
const (
	restPerNode = 450 * time.Microsecond // of the operator: a few nodes can't be the crowd
	leastRest   = 4 * time.Millisecond
	mostRest    = 90 * time.Millisecond // a write takes about five turns
	crowdEvery  = 150 * time.Millisecond
)

// A throttle spaces out the loop's turns.
type throttle struct {
	rest   atomic.Int64
	turned time.Time // only the loop touches it

	// Only adapt touches these.
	looked  time.Time
	threads map[int]threadTimes
}

// wait is called by the loop before each turn.
func (p *throttle) wait(ctx context.Context) {
	if rest := time.Duration(p.rest.Load()); rest > 0 {
		if left := rest - time.Since(p.turned); left > 0 {
			pause.For(ctx, left)
		}
		p.turned = time.Now()
	}
}

// adapt sets the rest, if the operator has enough nodes for that to matter.
func (p *throttle) adapt(nodes int) {
	most := min(time.Duration(nodes)*restPerNode, mostRest)
	if most < leastRest {
		p.rest.Store(0)
	} else if time.Since(p.looked) >= crowdEvery {
		p.looked = time.Now()
		p.rest.Store(int64(nextRest(time.Duration(p.rest.Load()), most, p.waitsForCores())))
	}
}

func nextRest(rest, most time.Duration, crowded bool) time.Duration {
	if crowded {
		return min(max(2*rest, leastRest), most)
	}
	rest = rest * 7 / 8
	if rest < leastRest/2 {
		return 0
	}
	return rest
}

// threadTimes is how long a thread has run, and how long it has waited for a core, in nanoseconds.
type threadTimes struct{ ran, waited int64 }

// waitsForCores reports whether the calling thread has waited for a core half as long as it has run, since it was
// last asked. Goroutines move between threads, so one is a fair sample. It is false where the system does not say.
func (p *throttle) waitsForCores() bool {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var now threadTimes
	text, _ := os.ReadFile("/proc/thread-self/schedstat")
	_, _ = fmt.Sscan(string(text), &now.ran, &now.waited)
	if p.threads == nil {
		p.threads = map[int]threadTimes{}
	}
	thread := syscall.Gettid()
	last := p.threads[thread]
	p.threads[thread] = now
	return 2*(now.waited-last.waited) > now.ran-last.ran
}

// Throttle sets the rest between turns, for an operator of this many nodes. Only one goroutine may call it.
func (l *Loop) Throttle(nodes int) { l.throttle.adapt(nodes) }
