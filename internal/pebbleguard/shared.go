package pebbleguard

import (
	"io/fs"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A sharedFile may be closed while it is read, which a vfs.File need not allow.
type sharedFile struct {
	vfs.File
	reading sync.RWMutex
	closed  bool
}

// Close waits for no read, since one may hang.
func (f *sharedFile) Close() error {
	if f.reading.TryLock() {
		return f.closeAndUnlock()
	}
	go func() {
		f.reading.Lock()
		_ = f.closeAndUnlock() // nobody is left to tell
	}()
	return nil
}

func (f *sharedFile) closeAndUnlock() error {
	defer f.reading.Unlock()
	f.closed = true
	return f.File.Close()
}

func (f *sharedFile) ReadAt(p []byte, offset int64) (int, error) {
	return whileOpen(f, func() (int, error) { return f.File.ReadAt(p, offset) })
}

func (f *sharedFile) Stat() (vfs.FileInfo, error) { return whileOpen(f, f.File.Stat) }

func whileOpen[T any](f *sharedFile, read func() (T, error)) (none T, _ error) {
	f.reading.RLock()
	defer f.reading.RUnlock()
	if f.closed {
		return none, fs.ErrClosed
	}
	return read()
}
