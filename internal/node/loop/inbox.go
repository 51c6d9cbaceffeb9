package loop

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"

	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/pause"
	"noterelay.example/noterelay/internal/protocol"
)

// Bytes that may wait for the loop. A reader that finds no room stops reading,
// which pushes back on its sender, and readers get room in the order that they asked.
const (
	peerRoom  = wire.MaxPeerFrame
	sendRoom  = wire.MaxFrame
	otherRoom = 2 * wire.MaxFrame
)

// An input is an envelope, a call or a function for the loop.
type input struct {
	from     wire.NodeID
	envelope *wire.Envelope
	call     wire.Call
	do       func(*protocol.Core)
	bytes    int64
}

type queue struct {
	room   *semaphore.Weighted
	inputs []input
}

// An inbox carries input to the loop. Sends have their own queue, so that
// holding them back never holds back the work that lightens the load.
type inbox struct {
	wake pause.Signal

	mu                  sync.Mutex
	peers, calls, sends queue
	soon                bool // the loop will look before it closes its next round, and a call can wait for that
}

func newInbox() *inbox {
	in := &inbox{wake: pause.NewSignal()}
	in.peers.room, in.calls.room, in.sends.room = semaphore.NewWeighted(peerRoom), semaphore.NewWeighted(otherRoom), semaphore.NewWeighted(sendRoom)
	return in
}

// push waits for room, and reports whether there was any before ctx ended.
func (in *inbox) push(ctx context.Context, q *queue, item input) bool {
	return q.room.Acquire(ctx, item.bytes) == nil && in.add(q, item)
}

// offer is push without the wait.
func (in *inbox) offer(q *queue, item input) bool {
	return q.room.TryAcquire(item.bytes) && in.add(q, item)
}

func (in *inbox) add(q *queue, item input) bool {
	in.mu.Lock()
	q.inputs = append(q.inputs, item)
	soon := in.soon && q != &in.peers
	in.mu.Unlock()
	if !soon {
		in.wake.Raise()
	}
	return true
}

// Receive passes a peer's envelope of this size to the protocol. It waits for room, and reports whether there was any before ctx ended.
func (l *Loop) Receive(ctx context.Context, from wire.NodeID, e *wire.Envelope, bytes int64) bool {
	return l.inbox.push(ctx, &l.inbox.peers, input{from: from, envelope: e, bytes: bytes})
}

// Lose tells the protocol that a peer's connection has ended.
func (l *Loop) Lose(from wire.NodeID) { l.inbox.add(&l.inbox.peers, input{from: from}) }

// Call passes a client's call of this size to the protocol. If there is no room, it calls beforeWait and waits.
func (l *Loop) Call(ctx context.Context, call wire.Call, bytes int64, beforeWait func()) {
	in, q := input{call: call, bytes: bytes}, &l.inbox.calls
	if _, send := call.Body.(*wire.Send); send {
		q = &l.inbox.sends
	}
	if !l.inbox.offer(q, in) {
		beforeWait()
		l.inbox.push(ctx, q, in)
	}
}

// Post has the loop call do at its next turn. It never waits. The Core must not be kept after do returns.
func (l *Loop) Post(do func(*protocol.Core)) { l.inbox.add(&l.inbox.calls, input{do: do}) }

// Do is Post that waits for do, and reports whether it ran before ctx ended.
func (l *Loop) Do(ctx context.Context, do func(*protocol.Core)) bool {
	done := make(chan struct{})
	l.Post(func(core *protocol.Core) {
		do(core)
		close(done)
	})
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

// drain hands a queue's inputs to handle, until it returns false.
func (in *inbox) drain(q *queue, handle func(*input) bool) {
	in.mu.Lock()
	inputs := q.inputs
	in.mu.Unlock()
	count, bytes := 0, int64(0)
	for ; count < len(inputs) && handle(&inputs[count]); count++ {
		bytes += inputs[count].bytes
	}
	if count == 0 {
		return
	}
	in.mu.Lock()
	left := copy(q.inputs, q.inputs[count:])
	clear(q.inputs[left:])
	q.inputs = q.inputs[:left]
	in.mu.Unlock()
	q.room.Release(bytes)
}

// expect says whether the loop will look again soon, and reports whether calls or sends are waiting.
func (in *inbox) expect(soon bool) (calls, sends bool) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.soon = soon
	return len(in.calls.inputs) > 0, len(in.sends.inputs) > 0
}
