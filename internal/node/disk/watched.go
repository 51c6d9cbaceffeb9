package disk

import (
	"errors"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"noterelay.example/noterelay/internal/pause"
)

// A watch hears what happens to a store's files.
type watch struct {
	// syncFailed is called before the caller of the fsync hears of it and perhaps panics. Linux says so
	// only once, and may have dropped the data, so a later fsync that succeeds proves nothing about it.
	syncFailed func() error

	written   atomic.Int64
	wroteMuch pause.Signal // raised for each lookEvery bytes
}

type watchedFS struct {
	vfs.FS
	*watch
}

func (fs watchedFS) file(f vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return watchedFile{f, fs.watch}, nil
}

func (fs watchedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return fs.file(fs.FS.Create(name, category))
}

func (fs watchedFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	return fs.file(fs.FS.Open(name, options...))
}

func (fs watchedFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return fs.file(fs.FS.OpenReadWrite(name, category, options...))
}

func (fs watchedFS) OpenDir(name string) (vfs.File, error) { return fs.file(fs.FS.OpenDir(name)) }

type watchedFile struct {
	vfs.File
	*watch
}

func (f watchedFile) Write(p []byte) (int, error) {
	n, err := f.File.Write(p)
	if total := f.written.Add(int64(n)); total%lookEvery < int64(n) {
		f.wroteMuch.Raise()
	}
	return n, err
}

func (f watchedFile) note(err error) error {
	if err != nil {
		return errors.Join(err, f.syncFailed())
	}
	return nil
}

func (f watchedFile) Sync() error     { return f.note(f.File.Sync()) }
func (f watchedFile) SyncData() error { return f.note(f.File.SyncData()) }

func (f watchedFile) SyncTo(length int64) (bool, error) {
	full, err := f.File.SyncTo(length)
	return full, f.note(err)
}
