package loop

import (
	"fmt"
	"math"
	"os"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"

	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol"
)

// Waking, syncing, signing and writing to a socket cost the same for one note as for fifty. So a node lets its
// work gather for a tick: it reads its sockets, fires its timers, sends ahead and closes rounds no more often than
// the tick allows. Work that finds it quiet waits for nothing. This is the node's one rule for batching.
//
// The tick is as short as the node can afford. It is the longest of three lengths, each for one reason to batch.
// journal/placement-by-load.md has the measurements.
const (
	shortestTick = time.Millisecond
	retickEvery  = 150 * time.Millisecond

	// The node's own cores are filling. As they do, a longer tick keeps time free for a collection or a burst.
	// It grows from the shortest to busyTick, between these shares of them.
	// A write waits for about three ticks, so a longer one costs more than it frees. See journal/peak.md.
	leastBusy, mostBusy = 0.3, 0.55
	busyTick            = 2 * time.Millisecond
	// Unless the majority takes far longer than that to answer anyway. See journal/real-day-faster.md.
	ticksPerAnswer = 6
	distantTick    = 4 * time.Millisecond

	// Each tick may write to every sibling.
	tickPerSibling = 250 * time.Microsecond
	mostLinkedTick = 2 * time.Millisecond

	// Its threads wait for a core, as when many nodes spend one machine on nearly empty ticks. A tick's cost falls
	// with its length, and its harm grows with the writes that wait for it. Their sum is least if the length goes
	// with the inverse root of those writes. So the nodes of wallets leave the CPU to those of busy desks.
	crowdedTick     = 20 * time.Millisecond  // of a quiet node that waits as long as it runs
	quietWrites     = 15                     // a second
	crowdingPerNode = 450 * time.Microsecond // of the operator, at most: a few nodes can't be the crowd
	longestTick     = 90 * time.Millisecond
)

// A strain is what sets a node's tick.
type strain struct {
	nodes    int     // of its operator
	busy     float64 // the share of its cores that it uses, or of the time that its fullest loop works
	crowding float64 // how long it waits for a core, as a multiple of how long it runs
	awaited  float64 // writes and calls a second

	answer time.Duration // how long the majority takes
}

func (s strain) tick() time.Duration {
	filling := min((s.busy-leastBusy)/(mostBusy-leastBusy), 1)
	fullest := min(max(busyTick, s.answer/ticksPerAnswer), distantTick)
	busy := shortestTick + time.Duration(filling*float64(fullest-shortestTick))
	linked := min(time.Duration(s.nodes-1)*tickPerSibling, mostLinkedTick)
	crowded := time.Duration(s.crowding * float64(crowdedTick) / math.Sqrt(1+s.awaited/quietWrites))
	crowded = min(crowded, time.Duration(s.nodes)*crowdingPerNode, longestTick)
	return max(shortestTick, busy, linked, crowded)
}

// A ticker keeps the tick's length.
type ticker struct {
	length  atomic.Int64
	gather  atomic.Int64
	awaited atomic.Int64 // since the last look
	answer  atomic.Int64 // the Core's round trip at the last look

	coresPercent atomic.Int64 // that the node uses

	// Only fitTick touches these.
	looked  time.Time
	strain  strain // smoothed
	threads map[int]threadTimes
}

// Tick is how long the node lets its work gather.
func (l *Loop) Tick() time.Duration { return max(time.Duration(l.ticker.length.Load()), shortestTick) }

// FitTicks sets each loop's tick, given the operator's nodes and the cores that this one uses. Only one goroutine may call it.
// One full loop binds a node as full cores do, however many are idle.
func (h House) FitTicks(nodes int, cores float64) {
	all := runtime.GOMAXPROCS(0)
	busy := cores / float64(all)
	for _, l := range h {
		l.ticker.coresPercent.Store(int64(100 * cores / float64(all)))
		busy = max(busy, l.Share())
	}
	for _, l := range h {
		l.fitTick(nodes, busy, max(all/len(h), 1))
	}
}

func (l *Loop) fitTick(nodes int, busy float64, ownCores int) {
	t, s := &l.ticker, &l.ticker.strain
	since := time.Since(t.looked)
	if since < retickEvery {
		return
	}
	t.looked = time.Now()
	s.nodes, s.busy, s.answer = nodes, busy, time.Duration(t.answer.Load())
	awaited := float64(t.awaited.Swap(0)) / since.Seconds()
	s.awaited = max(s.awaited+(awaited-s.awaited)/4, awaited) // a load that begins must not wait on a quiet node's tick
	if times := t.sampleThread(); times.ran > 0 {
		s.crowding += (float64(times.waited)/float64(times.ran) - s.crowding) / 4
	}
	t.length.Store(int64(s.tick()))
	t.gather.Store(int64(s.gather()))
	l.Post(func(core *protocol.Core) {
		core.SetBusy(busy, ownCores)
		t.answer.Store(int64(core.RoundTrip()))
	})
}

// countAwaited counts what clients wait for in a peer's mail: writes, calls and roots.
// Nobody waits for an output: its payer has had an answer.
func (t *ticker) countAwaited(e *wire.Envelope) {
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
	t.awaited.Add(int64(count))
}

// threadTimes is how long a thread has run, and how long it has waited for a core, in nanoseconds.
type threadTimes struct{ ran, waited int64 }

// sampleThread returns the calling thread's times since it was last asked. Goroutines move
// between threads, so one is a fair sample. They are zero where the system does not say.
func (t *ticker) sampleThread() threadTimes {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var now threadTimes
	text, _ := os.ReadFile("/proc/thread-self/schedstat")
	_, _ = fmt.Sscan(string(text), &now.ran, &now.waited)
	if t.threads == nil {
		t.threads = map[int]threadTimes{}
	}
	thread := syscall.Gettid()
	last := t.threads[thread]
	t.threads[thread] = now
	return threadTimes{now.ran - last.ran, now.waited - last.waited}
}
