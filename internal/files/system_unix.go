//go:build unix

package files

import (
	"math"
	"os"
	"syscall"
)

// OpenLimit is how many files, sockets included, this process may have open.
func OpenLimit() int {
	limit := syscall.Rlimit{Cur: math.MaxInt32}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // it fails only for an unknown resource
	return int(min(limit.Cur, math.MaxInt32))
}

func syncFolder(dir *os.File) error { return dir.Sync() }
