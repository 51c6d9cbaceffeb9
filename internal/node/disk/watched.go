package disk

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A watchedFS reports each fsync that fails, before its caller hears of it and perhaps panics. Linux says
// so only once, and may have dropped the data, so a later fsync that succeeds proves nothing about it.
type watchedFS struct {
	vfs.FS
	failed func() error
}

func (fs watchedFS) watch(f vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return watchedFile{f, fs.failed}, nil
}

func (fs watchedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return fs.watch(fs.FS.Create(name, category))
}

func (fs watchedFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	return fs.watch(fs.FS.Open(name, options...))
}

func (fs watchedFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return fs.watch(fs.FS.OpenReadWrite(name, category, options...))
}

func (fs watchedFS) OpenDir(name string) (vfs.File, error) { return fs.watch(fs.FS.OpenDir(name)) }

type watchedFile struct {
	vfs.File
	failed func() error
}

func (f watchedFile) note(err error) error {
	if err != nil {
		return errors.Join(err, f.failed())
	}
	return nil
}

func (f watchedFile) Sync() error     { return f.note(f.File.Sync()) }
func (f watchedFile) SyncData() error { return f.note(f.File.SyncData()) }

func (f watchedFile) SyncTo(length int64) (bool, error) {
	full, err := f.File.SyncTo(length)
	return full, f.note(err)
}
