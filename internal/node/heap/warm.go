package heap

import (
	"runtime"
	"sync"
)

// Warm makes the next size bytes that the process allocates resident, in huge pages. As many again
// get huge pages when they are first touched. It is for a process that does not call Tune.
//
// Filling and freeing objects would not do: Go hands such pages back. These it takes to be handed back already.
func Warm(size int64) {
	r := reserve(2*size + 2*hugePage)
	advise(r.start, r.size, useHugePages)
	share := (size / int64(runtime.GOMAXPROCS(0))) &^ (hugePage - 1)
	var touching sync.WaitGroup
	for i := range int64(runtime.GOMAXPROCS(0)) {
		touching.Go(func() { advise(r.start+uintptr(i*share), share, makeResident) })
	}
	touching.Wait()
}
