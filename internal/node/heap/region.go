package heap

import (
	"runtime"
	"runtime/debug"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

const hugePage = 2 << 20

// A region is the addresses that the heap grows into. Go has no call that names them. But it never
// unmaps its heap, and always allocates at the lowest free address, so one large object that
// is freed at the start shows where they are. Advice about them changes no contents.
type region struct{ start, size uintptr }

// reserve costs no memory, since the object is never written. The region gets huge pages when it is touched.
func reserve(size int64) region {
	object := make([]byte, size+2*hugePage)
	r := region{(uintptr(unsafe.Pointer(&object[0])) + hugePage - 1) &^ (hugePage - 1), uintptr(size) &^ (hugePage - 1)}
	debug.FreeOSMemory()
	r.advise(unix.MADV_HUGEPAGE)
	return r
}

// advise only saves time, so a kernel that refuses does no harm. It takes
// one page at a time, since the process can map no memory meanwhile.
func (r region) advise(advice uintptr) {
	for at := r.start; at < r.start+r.size; at += hugePage {
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, at, hugePage, advice)
	}
}

// Warm makes the next size bytes that the process allocates resident, in huge pages. As many again
// get huge pages when they are first touched. It is for a process that does not call Keep.
//
// Filling and freeing objects would not do: Go hands such pages back. These it takes to be handed back already.
// Go fills the gaps that earlier garbage left before it takes new pages, so those are warmed too. They lie above
// the ballast, which the process allocated before that garbage, and which stays untouched.
// What is live among them moves to huge pages too. In a virtual machine, finding a small page costs over a microsecond.
func Warm(size int64, ballast []byte) {
	whole := reserve(2 * size)
	region{whole.start, uintptr(size)}.populate()
	used := (uintptr(unsafe.Pointer(unsafe.SliceData(ballast))) + uintptr(len(ballast)) + hugePage - 1) &^ (hugePage - 1)
	if len(ballast) > 0 && used < whole.start {
		region{used, min(whole.start-used, whole.size)}.populate()
	}
}

func (r region) populate() {
	cores := uintptr(runtime.GOMAXPROCS(0))
	share := (r.size / cores) &^ (hugePage - 1)
	var touching sync.WaitGroup
	for i := range cores {
		touching.Go(func() {
			for _, advice := range []uintptr{unix.MADV_HUGEPAGE, unix.MADV_POPULATE_WRITE, unix.MADV_COLLAPSE} {
				region{r.start + i*share, share}.advise(advice)
			}
		})
	}
	touching.Wait()
}
