// Package thread is a trial.
package thread

import (
	"os"
	"runtime"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

func Env(name string) int { n, _ := strconv.Atoi(os.Getenv("X" + name)); return n }

var Cores = runtime.GOMAXPROCS(0)
var Inline, Nice, Spare = Env("INLINE") > 0, Env("NICE"), Env("SPARE")

var hot sync.Map

func Start() {
	runtime.GOMAXPROCS(Cores + Spare)
	if Nice > 0 {
		go func() {
			for {
				time.Sleep(2 * time.Second)
				names, _ := os.ReadDir("/proc/self/task")
				for _, n := range names {
					id, _ := strconv.Atoi(n.Name())
					if _, is := hot.Load(id); !is {
						if p, _ := unix.Getpriority(unix.PRIO_PROCESS, id); p == 20 {
							_ = unix.Setpriority(unix.PRIO_PROCESS, id, Nice)
						}
					}
				}
			}
		}()
	}
}

func Hot() {
	if Nice > 0 {
		runtime.LockOSThread()
		hot.Store(unix.Gettid(), true)
	}
}

var pinned atomic.Int64

func Pin() {
	if Env("PIN") == 0 {
		return
	}
	runtime.LockOSThread()
	var all, mine unix.CPUSet
	_ = unix.SchedGetaffinity(0, &all)
	skip := pinned.Add(1)
	for cpu := range 1024 {
		if all.IsSet(cpu) {
			if skip--; skip == 0 {
				mine.Set(cpu)
				_ = unix.SchedSetaffinity(0, &mine)
			}
		}
	}
}

type Bell struct {
	fd           int
	rung, asleep atomic.Bool
}

func NewBell() *Bell {
	fd, _ := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	return &Bell{fd: fd}
}

var one = []byte{1, 0, 0, 0, 0, 0, 0, 0}

func (b *Bell) Raise() {
	b.rung.Store(true)
	if b.asleep.CompareAndSwap(true, false) {
		_, _ = unix.Write(b.fd, one)
	}
}

func (b *Bell) Wait(d time.Duration, others ...int) (ready bool) {
	b.asleep.Store(true)
	if b.rung.Load() || d <= 0 {
		d = 0
	}
	if d > 0 || len(others) > 0 {
		var room [3]unix.PollFd
		fds := append(room[:0], unix.PollFd{Fd: int32(b.fd), Events: unix.POLLIN})
		for _, fd := range others {
			fds = append(fds, unix.PollFd{Fd: int32(fd), Events: unix.POLLIN})
		}
		t := unix.NsecToTimespec(int64(d))
		n, _ := unix.Ppoll(fds, &t, nil)
		if fds[0].Revents != 0 {
			var buf [8]byte
			_, _ = unix.Read(b.fd, buf[:])
			n--
		}
		ready = n > 0
	}
	b.asleep.Store(false)
	b.rung.Store(false)
	return ready
}
