package format

import "sync/atomic"

// firstChecks is more than a wallet's program makes in one run.
const firstChecks = 16

// A lateCache is made only once a program has shown that it runs for long enough to gain by it.
type lateCache[T any] struct {
	checks atomic.Int32
	made   atomic.Pointer[T]
}

// use counts a check, and returns the cache, or nil during the first checks.
func (l *lateCache[T]) use(build func() *T) *T {
	if l.made.Load() == nil && l.checks.Add(1) > firstChecks {
		l.made.CompareAndSwap(nil, build())
	}
	return l.made.Load()
}
