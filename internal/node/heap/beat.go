package heap

import (
	"io"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// beatEvery is half a node's shortest tick.
const beatEvery = 500 * time.Microsecond

// keepTimers has Go's timers fire on time during a collection, until stop is called.
//
// A processor with a moment to spare starts marking, and goes on until a goroutine or a file is ready. It does not look
// at timers, which are all that a busy node waits for. So the node would stand still for 10 ms at a time. A timer
// of the kernel's is a file, and calls the processor back. It only saves time, so a kernel that refuses does no harm.
func keepTimers() (stop func()) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return func() {}
	}
	every := unix.NsecToTimespec(beatEvery.Nanoseconds())
	_ = unix.TimerfdSettime(fd, 0, &unix.ItimerSpec{Interval: every, Value: every}, nil)
	beats := os.NewFile(uintptr(fd), "beats")
	go func() { _, _ = io.Copy(io.Discard, beats) }()
	return func() { _ = beats.Close() }
}
