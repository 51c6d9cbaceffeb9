package store

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// bypassCache asks for direct I/O. It only saves time, so a file system may decline.
func bypassCache(f vfs.File) { _, _ = unix.FcntlInt(f.Fd(), unix.F_SETFL, unix.O_DIRECT) }

// allocate gives a file that much space on the disk, without writing it.
func allocate(fd uintptr, size int64) error { return unix.Fallocate(int(fd), 0, 0, size) }
