package loop

import (
	"context"
	"time"

	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/node/turn"
	"noterelay.example/noterelay/internal/pause"
	"noterelay.example/noterelay/internal/protocol"
)

// Receive adds a peer's envelope of this size to a batch.
func (l *Loop) Receive(batch *turn.Batch, link *turn.Link, from wire.NodeID, e *wire.Envelope, bytes int64) {
	l.foreseeMail(e)
	l.Turns.Receive(batch, link, from, e, bytes)
}

// Deliver passes what a batch holds to the protocol, and empties it. It never waits for the loop.
func (l *Loop) Deliver(batch *turn.Batch) {
	if len(batch.Calls) > 0 {
		l.foreseeCalls(batch.Calls)
	}
	l.Turns.Deliver(batch)
}

// Do is Post that waits for do, and reports whether it ran before ctx ended.
func (l *Loop) Do(ctx context.Context, do func(*protocol.Core)) bool {
	done := make(chan struct{})
	l.Post(func(core *protocol.Core) {
		do(core)
		close(done)
	})
	l.wake.Raise()
	select {
	case <-done:
		return true
	case <-ctx.Done():
		return false
	}
}

// Repeat has the loop call do at intervals until ctx ends. None waits behind another, or takes much of the loop's time.
func (l *Loop) Repeat(ctx context.Context, every time.Duration, do func(*protocol.Core)) {
	pause.Sparingly(ctx, every, func() time.Duration {
		return Get(ctx, l, func(core *protocol.Core) time.Duration {
			began := time.Now()
			do(core)
			return time.Since(began)
		})
	})
}

// Get has the loop work out a value, which is zero if ctx ends first.
func Get[T any](ctx context.Context, l *Loop, get func(*protocol.Core) T) (zero T) {
	var value T
	if l.Do(ctx, func(core *protocol.Core) { value = get(core) }) {
		return value
	}
	return zero
}
