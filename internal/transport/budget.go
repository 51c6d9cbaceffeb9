package transport

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

const (
	// nodeShare is the part of a node's cores that new connections may always take.
	nodeShare = 0.5
	// fullShare is how busy they may make the cores by taking more.
	fullShare  = 0.9
	refitEvery = 250 * time.Millisecond
	// socketCost is about what a connection costs besides the computing of its handshake: system calls, goroutines and garbage.
	socketCost = 150 * time.Microsecond
	// longestStep bounds one charge. A step that took longer was kept from its core, as when the process was frozen.
	longestStep = 2 * time.Millisecond
	// savedUp is how much of its budget a quiet server may spend at once.
	savedUp = 40 * time.Millisecond
)

// A budget keeps new connections to a share of the cores, by what each one costs. Clients that find a node slow dial
// others, and without a bound that would make all of them slow. Beyond that share they get what other work leaves idle.
type budget struct {
	nanoseconds  *rate.Limiter
	cores, share float64
	spent        atomic.Int64 // since it last looked

	queue sync.Mutex // of those who wait to be admitted

	mu     sync.Mutex
	cpu    func() time.Duration // that the process has used
	used   time.Duration
	looked time.Time
}

func newBudget(cores int, share float64, cpu func() time.Duration) *budget {
	b := &budget{cores: float64(cores), share: share, cpu: cpu, used: cpu(), looked: time.Now()}
	b.nanoseconds = rate.NewLimiter(b.limit(b.cores), int(share*b.cores*float64(savedUp)))
	return b
}

// limit is the budget while other work keeps this many cores busy.
func (b *budget) limit(busy float64) rate.Limit {
	return rate.Limit(max(b.share*b.cores, fullShare*b.cores-busy) * float64(time.Second))
}

// admit waits until earlier connections are paid for, or ctx ends.
func (b *budget) admit(ctx context.Context) {
	b.queue.Lock()
	defer b.queue.Unlock()
	b.refit()
	b.spent.Add(int64(socketCost))
	_ = b.nanoseconds.WaitN(ctx, int(socketCost))
}

// hasRoom reports whether earlier connections are paid for.
func (b *budget) hasRoom() bool {
	b.refit()
	return b.nanoseconds.Tokens() > 0
}

// overdrawn reports whether it would take this long to pay for them.
func (b *budget) overdrawn(d time.Duration) bool {
	return -b.nanoseconds.Tokens() > float64(b.nanoseconds.Limit())*d.Seconds()
}

func (b *budget) refit() {
	b.mu.Lock()
	defer b.mu.Unlock()
	if passed := time.Since(b.looked); passed >= refitEvery {
		used := b.cpu()
		other := max(used-b.used-time.Duration(b.spent.Swap(0)), 0)
		b.nanoseconds.SetLimit(b.limit(other.Seconds() / passed.Seconds()))
		b.used, b.looked = used, time.Now()
	}
}

// charge takes the time that a step of a handshake has computed for.
func (b *budget) charge(took time.Duration) {
	took = min(took, longestStep)
	b.spent.Add(int64(took))
	b.nanoseconds.ReserveN(time.Now(), int(took))
}
