package swarm

import (
	"runtime/debug"
	"sync"
	"sync/atomic"
)

// Sweep runs count seeds from first on several goroutines. It passes each
// result to each, one at a time and in no fixed order, until that returns false.
func Sweep(first, count uint64, workers int, each func(Result) bool) {
	sweep(first, count, 1, workers, each)
}

// SweepLoads is Sweep over only those seeds that draw a Load.
func SweepLoads(first, count uint64, workers int, each func(Result) bool) {
	sweep((first+LoadEvery-1)/LoadEvery*LoadEvery, count, LoadEvery, workers, each)
}

func sweep(first, count, stride uint64, workers int, each func(Result) bool) {
	// Most seeds' heaps are tiny, so the default collects all the time. A Load's is not.
	defer debug.SetGCPercent(debug.SetGCPercent(800))
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(int64(workers+1) * 512 * mib))
	var next atomic.Uint64
	var turn sync.Mutex
	var group sync.WaitGroup
	for range workers {
		group.Go(func() {
			for i := next.Add(1); i <= count; i = next.Add(1) {
				result := Run(first+(i-1)*stride, nil)
				turn.Lock()
				if !each(result) {
					next.Store(count)
				}
				turn.Unlock()
			}
		})
	}
	group.Wait()
}
