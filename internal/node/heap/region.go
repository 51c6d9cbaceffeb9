package heap

import (
	"runtime"
	"runtime/debug"
	"time"
	"unsafe"
)

const (
	hugePage   = 2 << 20
	spareCores = 4
)

// A region is the addresses that the heap grows into. Go has no call that names them. But it never
// unmaps its heap, and always allocates at the lowest free address, so one large object that
// is freed at the start shows where they are. Advice about them changes no contents.
type region struct {
	start   uintptr
	size    int64
	touched int64 // from the start
}

// reserve costs no memory, since the object is never written.
func reserve(size int64) *region {
	object := make([]byte, size)
	start := (uintptr(unsafe.Pointer(&object[0])) + hugePage - 1) &^ (hugePage - 1)
	debug.FreeOSMemory()
	return &region{start: start, size: size&^(hugePage-1) - hugePage}
}

// touch makes the first size bytes resident, or as many as it can within a time.
// With few cores it rests after each page, to leave them to the node's work.
func (r *region) touch(size int64, within time.Duration) {
	if r.touched == 0 {
		advise(r.start, r.size, useHugePages)
	}
	for began := time.Now(); r.touched < min(size, r.size) && time.Since(began) < within; r.touched += hugePage {
		page := time.Now()
		advise(r.start+uintptr(r.touched), hugePage, makeResident)
		if runtime.GOMAXPROCS(0) < spareCores {
			time.Sleep(3 * time.Since(page))
		}
	}
}

// release undoes touch. Go hands back only pages that it has used, so objects first take them all.
func (r *region) release() {
	advise(r.start, r.size, useSmallPages)
	runtime.GC()
	pieces := make([][]byte, r.touched/hugePage)
	for i := range pieces {
		pieces[i] = make([]byte, hugePage)
	}
	r.touched = 0
	debug.FreeOSMemory()
}
