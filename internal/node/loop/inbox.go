package loop

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/node/admit"
	"noterelay.example/noterelay/internal/pause"
	"noterelay.example/noterelay/internal/protocol"
)

const (
	// mailRoom is the bytes of peers' mail that may wait. A reader that finds no room
	// stops reading, and readers get room in the order that they asked.
	mailRoom = 16 << 20
	// callWindow is the cost of the calls that may be on their way to the protocol. It is just
	// enough to keep the loop fed: all others wait in the admission queue, which can still refuse them.
	callWindow = 10 * time.Millisecond
	// sparePercent is the share of the time spent in turns, under which the loop is not what makes work wait.
	sparePercent = 50
)

// A letter is a peer's envelope, or with none the end of its connection.
type letter struct {
	from     wire.NodeID
	envelope *wire.Envelope
	bytes    int64
}

// A Batch is checked calls, and the cost that was reserved for them.
type Batch struct {
	Calls []wire.Call
	Cost  time.Duration
}

// An inbox carries input to the loop.
type inbox struct {
	wake     pause.Signal
	mailRoom *semaphore.Weighted
	reserved atomic.Int64 // of callWindow
	busy     atomic.Bool  // the protocol wants no more writes for now
	backlog  atomic.Int64
	soon     atomic.Bool // the loop will look before it closes its next round, and a call can wait for that

	tasks fifo[func(*protocol.Core)]
	mail  fifo[letter]
	calls fifo[Batch]
}

func newInbox() *inbox {
	return &inbox{wake: pause.NewSignal(), mailRoom: semaphore.NewWeighted(mailRoom)}
}

// A fifo is a queue that any goroutine may use.
type fifo[T any] struct {
	mu    sync.Mutex
	items []T
	head  int
}

func (q *fifo[T]) push(item T) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.head > 0 && len(q.items) == cap(q.items) {
		q.items, q.head = slices.Delete(q.items, 0, q.head), 0
	}
	q.items = append(q.items, item)
}

func (q *fifo[T]) pop() (item T, found bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.head == len(q.items) {
		return item, false
	}
	item, q.items[q.head] = q.items[q.head], item
	q.head++
	return item, true
}

func (q *fifo[T]) len() int {
	q.mu.Lock()
	defer q.mu.Unlock()
	return len(q.items) - q.head
}

// Receive passes a peer's envelope of this size to the protocol. It waits for room, and reports whether there was any before ctx ended.
func (l *Loop) Receive(ctx context.Context, from wire.NodeID, e *wire.Envelope, bytes int64) bool {
	l.foreseeMail(e)
	bytes = min(bytes, mailRoom)
	if l.inbox.mailRoom.Acquire(ctx, bytes) != nil {
		return false
	}
	l.inbox.mail.push(letter{from, e, bytes})
	l.inbox.wake.Raise()
	return true
}

// Lose tells the protocol that a peer's connection has ended.
func (l *Loop) Lose(from wire.NodeID) {
	l.inbox.mail.push(letter{from: from})
	l.inbox.wake.Raise()
}

// Room reports whether the loop wants more calls, and how the operators are keeping up.
func (l *Loop) Room() (calls bool, load admit.Load) {
	load = admit.Load{Full: l.inbox.busy.Load(), Backlog: time.Duration(l.inbox.backlog.Load())}
	load.Spare = l.liveness.turn.percent.Load() < sparePercent
	return time.Duration(l.inbox.reserved.Load()) < callWindow, load
}

// Reserve takes room for calls that are about to be checked. Call gives it back.
func (l *Loop) Reserve(cost time.Duration) { l.inbox.reserved.Add(int64(cost)) }

// Call passes a batch to the protocol. It never waits for the loop.
func (l *Loop) Call(batch Batch) {
	l.foreseeCalls(batch.Calls)
	l.inbox.calls.push(batch)
	if !l.inbox.soon.Load() || time.Duration(l.inbox.reserved.Load()) >= callWindow/2 {
		l.inbox.wake.Raise()
	}
}

// Post has the loop call do at its next turn, ahead of all other input. It never waits. The Core must not be kept after do returns.
func (l *Loop) Post(do func(*protocol.Core)) {
	l.inbox.tasks.push(do)
	if !l.inbox.soon.Load() {
		l.inbox.wake.Raise()
	}
}

// Do is Post that waits for do, and reports whether it ran before ctx ended.
func (l *Loop) Do(ctx context.Context, do func(*protocol.Core)) bool {
	done := make(chan struct{})
	l.Post(func(core *protocol.Core) {
		do(core)
		close(done)
	})
	l.inbox.wake.Raise()
	select {
	case <-done:
		return true
	case <-ctx.Done():
		return false
	}
}

// Get has the loop work out a value, which is zero if ctx ends first.
func Get[T any](ctx context.Context, l *Loop, get func(*protocol.Core) T) (zero T) {
	var value T
	if l.Do(ctx, func(core *protocol.Core) { value = get(core) }) {
		return value
	}
	return zero
}
