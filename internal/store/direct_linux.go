package store

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// bypassCache asks for direct I/O. It only saves time, so a file system may decline.
func bypassCache(f vfs.File) { _, _ = unix.FcntlInt(f.Fd(), unix.F_SETFL, unix.O_DIRECT) }

// allocate gives a file that much space on the disk, without writing it.
func allocate(fd uintptr, size int64) error { return unix.Fallocate(int(fd), 0, 0, size) }

// fetch reports whether a range of a file is in the page cache, as its two ends show. If not, it has the kernel read it.
// A file that cannot tell counts as cached: a read of it may be slow, but is right.
func fetch(f vfs.File, offset, size int64) (cached bool) {
	var probe [1]byte
	for _, at := range []int64{offset, offset + size - 1} {
		if _, err := unix.Preadv2(int(f.Fd()), [][]byte{probe[:]}, at, unix.RWF_NOWAIT); errors.Is(err, unix.EAGAIN) {
			_ = unix.Fadvise(int(f.Fd()), offset, size, unix.FADV_WILLNEED)
			return false
		}
	}
	return true
}

var errNotCached = errors.New("not in the page cache")

// A cachedFile reads only from the page cache, and has the kernel fetch what is not there.
type cachedFile struct{ vfs.File }

func (f *cachedFile) ReadAt(buf []byte, offset int64) (int, error) {
	switch n, err := unix.Preadv2(int(f.Fd()), [][]byte{buf}, offset, unix.RWF_NOWAIT); {
	case n == len(buf):
		return n, nil
	case err == nil || errors.Is(err, unix.EAGAIN):
		_ = unix.Fadvise(int(f.Fd()), offset, int64(len(buf)), unix.FADV_WILLNEED)
		return 0, errNotCached
	}
	return f.File.ReadAt(buf, offset) // it cannot tell
}

// shorten cuts bytes off a file that has no name left, and reports whether it did. A backup may have linked to it.
func shorten(f vfs.File, bytes int64) bool {
	var info unix.Stat_t
	fd := int(f.Fd())
	return unix.Fstat(fd, &info) == nil && info.Nlink == 0 && info.Size > bytes && unix.Ftruncate(fd, info.Size-bytes) == nil
}
