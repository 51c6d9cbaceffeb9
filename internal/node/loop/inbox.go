package loop

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/node/admit"
	"noterelay.example/noterelay/internal/pause"
	"noterelay.example/noterelay/internal/protocol"
)

const (
	// mailRoom is the bytes of peers' mail that may wait. Past it, only the links that have none waiting are read.
	mailRoom = 16 << 20
	// callWindow is the cost of the calls that may be on their way to the protocol. It is just
	// enough to keep the loop fed: all others wait in the admission queue, which can still refuse them.
	callWindow = 10 * time.Millisecond
	// tick is how long a busy node lets input gather, since each wake costs as much as several frames.
	// sparePercent is the share of the time spent in turns, under which the loop is not what makes work wait.
	sparePercent = 50
)

var tick = pause.EnvD("TICK", time.Millisecond)
var roundSpacing = pause.EnvD("ROUND", 2500*time.Microsecond)
var aheadSpacing = pause.EnvD("AHEAD", 1250*time.Microsecond)

// A Link counts the bytes of one connection's mail that wait for the loop.
type Link struct{ waiting atomic.Int64 }

// A letter is a peer's envelope, or with none the end of its connection.
type letter struct {
	from     wire.NodeID
	envelope *wire.Envelope
	link     *Link
	bytes    int64
}

// A Batch is what one worker has read and checked in one pass.
type Batch struct {
	Calls []wire.Call
	Cost  time.Duration // of the calls
	mail  []letter
}

// An inbox carries input to the loop.
type inbox struct {
	wake      pause.Sig
	mailBytes atomic.Int64
	reserved  atomic.Int64 // of callWindow
	busy      atomic.Bool  // the protocol wants no more writes for now
	backlog   atomic.Int64
	soon      atomic.Bool // the loop will look before it closes its next round, and a task can wait for that

	tasks fifo[func(*protocol.Core)]
	mail  fifo[letter]
	calls fifo[Batch]
}

// A fifo is a queue that any goroutine may use.
type fifo[T any] struct {
	mu    sync.Mutex
	items []T
	head  int
}

func (q *fifo[T]) push(items ...T) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.head > 0 && len(q.items)+len(items) > cap(q.items) {
		q.items, q.head = slices.Delete(q.items, 0, q.head), 0
	}
	q.items = append(q.items, items...)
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

// HasRoomFor reports whether more of a link's mail may be read. So no peer's backlog keeps another's out.
func (l *Loop) HasRoomFor(link *Link) bool {
	return l.inbox.mailBytes.Load() < mailRoom || link.waiting.Load() == 0
}

// Receive adds a peer's envelope of this size to a batch.
func (l *Loop) Receive(batch *Batch, link *Link, from wire.NodeID, e *wire.Envelope, bytes int64) {
	l.foreseeMail(e)
	l.inbox.mailBytes.Add(bytes)
	link.waiting.Add(bytes)
	batch.mail = append(batch.mail, letter{from, e, link, bytes})
}

// Lose adds to a batch the news that a peer's connection has ended.
func (b *Batch) Lose(from wire.NodeID) { b.mail = append(b.mail, letter{from: from}) }

// Room reports whether a batch may take more calls, and how the operators are keeping up.
// It leaves half of the window to the other workers' batches.
func (l *Loop) Room(batch *Batch) (calls bool, load admit.Load) {
	load = admit.Load{Full: l.inbox.busy.Load(), Backlog: time.Duration(l.inbox.backlog.Load())}
	load.Spare = l.liveness.turn.percent.Load() < sparePercent
	return batch.Cost < callWindow/2 && time.Duration(l.inbox.reserved.Load()) < callWindow, load
}

// Deliver passes what a batch holds to the protocol, and empties it. It never waits for the loop.
func (l *Loop) Deliver(batch *Batch) {
	if len(batch.mail)+len(batch.Calls) == 0 {
		batch.Cost = 0
		return
	}
	l.inbox.mail.push(batch.mail...)
	if len(batch.Calls) > 0 {
		l.foreseeCalls(batch.Calls)
		l.inbox.reserved.Add(int64(batch.Cost))
		l.inbox.calls.push(Batch{Calls: slices.Clone(batch.Calls), Cost: batch.Cost})
	}
	clear(batch.mail)
	clear(batch.Calls)
	*batch = Batch{Calls: batch.Calls[:0], mail: batch.mail[:0]}
	l.inbox.wake.Raise()
}

// Tick is how long a busy worker lets its input gather.
func (l *Loop) Tick() time.Duration { return tick }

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
