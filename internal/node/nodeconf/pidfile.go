//go:build unix

package nodeconf

import (
	"errors"
	"fmt"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"
)

// A PIDFile is one that this process holds.
type PIDFile struct{ *os.File }

// MarkEnding tells others that the process is about to end, by giving up the lock on the file's first byte.
func (f *PIDFile) MarkEnding() error {
	return unix.FcntlFlock(f.Fd(), unix.F_SETLK, &unix.Flock_t{Type: unix.F_UNLCK, Len: 1})
}

// HoldPIDFile writes this process's id to path, and locks the file until the
// result is closed or the process ends.
func HoldPIDFile(path string) (*PIDFile, error) {
	f, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o644)
	if err != nil {
		return nil, err
	}
	err = unix.FcntlFlock(f.Fd(), unix.F_SETLK, &unix.Flock_t{Type: unix.F_WRLCK})
	if err != nil {
		err = fmt.Errorf("lock %s: %w: is this node running already?", path, err)
	} else {
		err = f.Truncate(0)
		if err == nil {
			_, err = fmt.Fprintln(f, os.Getpid())
		}
	}
	if err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return &PIDFile{f}, nil
}

// Holder returns the id of the process that holds a pid file, or 0. It asks the
// kernel and ignores the contents, so a stale or copied file names nobody.
func Holder(path string) (int, error) { return holderOf(path, 0) }

// LastingHolder is Holder, but returns 0 for a process that has called MarkEnding.
func LastingHolder(path string) (int, error) { return holderOf(path, 1) }

// holderOf asks after the file's first bytes, or with 0 after all.
func holderOf(path string, bytes int64) (int, error) {
	f, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	defer func() { _ = f.Close() }()
	lock := unix.Flock_t{Type: unix.F_WRLCK, Len: bytes}
	if err := unix.FcntlFlock(f.Fd(), unix.F_GETLK, &lock); err != nil || lock.Type == unix.F_UNLCK {
		return 0, err
	}
	if lock.Pid <= 0 {
		return 0, fmt.Errorf("%s is held by a process in another container or on another machine", path)
	}
	return int(lock.Pid), nil
}
