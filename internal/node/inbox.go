package node

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"

	"noterelay.example/noterelay/internal/format/wire"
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
	do       func()
	bytes    int64
}

type queue struct {
	room   *semaphore.Weighted
	inputs []input
}

// An inbox carries input to the loop. Sends have their own queue, so that
// holding them back never holds back the work that lightens the load.
type inbox struct {
	wake chan struct{}

	mu                  sync.Mutex
	peers, calls, sends queue
	soon                bool // the loop will look before it closes its next round, and a call can wait for that
}

func newInbox() *inbox {
	in := &inbox{wake: make(chan struct{}, 1)}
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
		signal(in.wake)
	}
	return true
}

// run has the loop call do, and reports whether it did before ctx ended.
func (in *inbox) run(ctx context.Context, do func()) bool {
	done := make(chan struct{})
	in.push(ctx, &in.calls, input{do: func() { do(); close(done) }})
	select {
	case <-done:
		return true
	case <-ctx.Done():
		return false
	}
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
