package transport

import (
	"context"
	"time"

	"golang.org/x/time/rate"
)

const (
	// nodeShare is the part of a node's cores that new connections may take.
	nodeShare = 0.5
	// socketCost is about what a connection costs besides the computing of its handshake: system calls, goroutines and garbage.
	socketCost = 150 * time.Microsecond
	// longestStep bounds one charge. A step that took longer was kept from its core, as when the process was frozen.
	longestStep = 2 * time.Millisecond
	// savedUp is how much of its budget a quiet server may spend at once.
	savedUp = 40 * time.Millisecond
)

// A budget keeps new connections to some of the cores, by what each one costs. Clients that
// find a node slow dial others, and without a bound that would make all of them slow.
type budget struct{ nanoseconds *rate.Limiter }

func newBudget(cores float64) budget {
	return budget{rate.NewLimiter(rate.Limit(cores)*rate.Limit(time.Second), int(cores*float64(savedUp)))}
}

// admit waits until earlier connections are paid for, or ctx ends.
func (b budget) admit(ctx context.Context) { _ = b.nanoseconds.WaitN(ctx, int(socketCost)) }

// charge takes the time that a step of a handshake has computed for.
func (b budget) charge(took time.Duration) {
	b.nanoseconds.ReserveN(time.Now(), int(min(took, longestStep)))
}
