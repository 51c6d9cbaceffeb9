package command

import (
	"io/fs"
	"os"

	"golang.org/x/sys/unix"
)

// unblockStandardError makes a write to a full pipe or socket fail. Go writes the report of a crash there
// with all else stopped, so the process would otherwise neither serve nor end until the reader came back.
func unblockStandardError() {
	info, err := os.Stderr.Stat()
	if err != nil || info.Mode()&(fs.ModeNamedPipe|fs.ModeSocket) == 0 {
		return
	}
	// A pipe is opened anew where that is allowed, so that its other writers go on blocking.
	if own, err := unix.Open("/proc/self/fd/2", unix.O_WRONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0); err == nil {
		_, _ = unix.Dup2(own, unix.Stderr), unix.Close(own)
	}
	_ = unix.SetNonblock(unix.Stderr, true) // if nothing works, the log is as it was
}
