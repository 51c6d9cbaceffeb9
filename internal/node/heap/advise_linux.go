package heap

import "golang.org/x/sys/unix"

const (
	useHugePages  = unix.MADV_HUGEPAGE
	useSmallPages = unix.MADV_NOHUGEPAGE
	makeResident  = unix.MADV_POPULATE_WRITE
)

// advise only saves time, so a kernel that refuses does no harm.
func advise(start uintptr, size int64, advice uintptr) {
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, start, uintptr(size), advice)
}
