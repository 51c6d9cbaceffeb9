package loop

import (
	"context"
	"fmt"
	"os"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"

	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/pause"
)

// Waking, syncing, signing and writing to a socket cost the same for one note as for fifty, and the more
// nodes share an operator's traffic, the less each turn holds. So a node rests between turns, and its input gathers.
//
// The rest has two parts. One grows with the operator, since a turn may write to every sibling. The other
// grows while the node's threads wait long for a core: many nodes on one machine can spend all its CPU on
// nearly empty turns. Nodes that few clients wait for take that rest first, which leaves the CPU to those
// that hold busy desks. journal/scale.md has the measurements.
const (
	restPerSibling = 250 * time.Microsecond
	mostUsualRest  = 10 * time.Millisecond
	turnBurst      = 8 // turns that a quiet spell saves up

	crowdRestPerNode = 450 * time.Microsecond // of the operator: a few nodes can't be the crowd
	leastCrowdRest   = 4 * time.Millisecond
	mostCrowdRest    = 90 * time.Millisecond // a write takes about five turns
	crowdEvery       = 150 * time.Millisecond

	// A node rests once it waits for a core half as long as it runs, times its urgency.
	writesPerUrgency = 15 // awaited each second, which add one to it
	mostUrgency      = 20
	leastUrgent      = 4 // from which its rest grows slowly
)

// A throttle spaces out the loop's turns.
type throttle struct {
	usualRest, crowdRest atomic.Int64
	awaited              atomic.Int64 // notes and calls, since the last look
	turned, due          time.Time    // the last turn, and when the usual rest allows the next; only the loop touches them

	// Only adapt touches these.
	looked      time.Time
	awaitedRate float64 // a second, smoothed
	threads     map[int]threadTimes
}

// wait is called by the loop before each turn that begins with fresh input.
func (p *throttle) wait(ctx context.Context, syncing bool) {
	if left := p.restAt(time.Now(), syncing); left > 0 {
		pause.For(ctx, left)
	}
}

// restAt books a turn, and returns how long it must wait. A quiet spell saves up a few
// turns that skip the usual rest, so a lone write is as quick as with one node.
func (p *throttle) restAt(now time.Time, syncing bool) time.Duration {
	usual := time.Duration(p.usualRest.Load())
	left := max(p.due.Sub(now), 0)
	if !syncing { // a crowded machine's syncs are slow, and are rest enough
		left = max(left, time.Duration(p.crowdRest.Load())-now.Sub(p.turned))
	}
	p.turned = now.Add(left)
	if earliest := p.turned.Add(-turnBurst * usual); p.due.Before(earliest) {
		p.due = earliest
	}
	p.due = p.due.Add(usual)
	return left
}

// countAwaited counts what clients wait for in a peer's mail: writes, calls and roots.
// Nobody waits for an output: its payer has had an answer.
func (p *throttle) countAwaited(e *wire.Envelope) {
	count := 0
	for i := range e.Messages {
		switch m := e.Messages[i].Body.(type) {
		case *wire.Accept, *wire.Moved:
			count++
		case *wire.Forward:
			if m.Conn != wire.OutputsConn {
				count++
			}
		case *wire.Append:
			for j := range m.Runs {
				if notes := m.Runs[j].Notes; notes[0].Stamp == nil {
					count += len(notes)
				}
			}
		}
	}
	p.awaited.Add(int64(count))
}

// adapt sets the rests, for an operator of this many nodes.
func (p *throttle) adapt(nodes int) {
	p.usualRest.Store(int64(min(time.Duration(max(nodes-1, 0))*restPerSibling, mostUsualRest)))
	most := min(time.Duration(nodes)*crowdRestPerNode, mostCrowdRest)
	if most < leastCrowdRest {
		p.crowdRest.Store(0)
	} else if since := time.Since(p.looked); since >= crowdEvery {
		p.looked = time.Now()
		p.look(float64(p.awaited.Swap(0))/since.Seconds(), most, p.sampleThread())
	}
}

// look takes the rate of awaited writes since the last look, and how the machine has served this node meanwhile.
func (p *throttle) look(awaitedRate float64, most time.Duration, times threadTimes) {
	p.awaitedRate += (awaitedRate - p.awaitedRate) / 4
	urgency := min(1+int64(p.awaitedRate/writesPerUrgency), mostUrgency)
	rest := time.Duration(p.crowdRest.Load())
	switch {
	case 2*times.waited <= urgency*times.ran:
		rest = rest * 7 / 8
	case urgency < leastUrgent:
		rest = min(max(rest*2, leastCrowdRest), most)
	default:
		rest = min(max(rest*5/4, leastCrowdRest), most)
	}
	if rest < leastCrowdRest/2 {
		rest = 0
	}
	p.crowdRest.Store(int64(rest))
}

// threadTimes is how long a thread has run, and how long it has waited for a core, in nanoseconds.
type threadTimes struct{ ran, waited int64 }

// sampleThread returns the calling thread's times since it was last asked. Goroutines move
// between threads, so one is a fair sample. They are zero where the system does not say.
func (p *throttle) sampleThread() threadTimes {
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
	return threadTimes{now.ran - last.ran, now.waited - last.waited}
}

// Throttle sets the rest between turns, for an operator of this many nodes. Only one goroutine may call it.
func (l *Loop) Throttle(nodes int) { l.throttle.adapt(nodes) }
