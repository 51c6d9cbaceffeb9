package pause

import (
	"golang.org/x/sys/unix"
	"os"
	"runtime"
	"strconv"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"
)

var Threads = EnvI("THREADS", 0)

type Waker struct{ state atomic.Uint32 }

func (w *Waker) Raise() {
	if w.state.Swap(2) == 1 {
		unix.RawSyscall6(unix.SYS_FUTEX, uintptr(unsafe.Pointer(&w.state)), 129, 1, 0, 0, 0)
	}
}
func (w *Waker) Wait(d time.Duration) {
	if d > 0 && w.state.CompareAndSwap(0, 1) {
		ts := unix.NsecToTimespec(int64(d))
		unix.Syscall6(unix.SYS_FUTEX, uintptr(unsafe.Pointer(&w.state)), 128, 1, uintptr(unsafe.Pointer(&ts)), 0, 0)
	}
	w.state.Store(0)
}

var hot sync.Map
var once sync.Once

func Hot() {
	if Threads < 2 {
		return
	}
	runtime.LockOSThread()
	hot.Store(unix.Gettid(), true)
	once.Do(func() {
		time.AfterFunc(time.Second, func() {
			es, _ := os.ReadDir("/proc/self/task")
			for _, e := range es {
				id, _ := strconv.Atoi(e.Name())
				if _, ok := hot.Load(id); !ok {
					unix.Setpriority(unix.PRIO_PROCESS, id, EnvI("NICE", 0))
				}
			}
		})
	})
}

type Sig struct {
	C chan struct{}
	W *Waker
}

func NewSig() Sig { return Sig{make(chan struct{}, 1), new(Waker)} }
func (s Sig) Raise() {
	if Threads > 0 {
		s.W.Raise()
	} else {
		Signal(s.C).Raise()
	}
}

var Yield = EnvI("YIELD", 0)
