package pebbleguard

import (
	"io"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A Fence is a file system whose users can be ended as if their process had died. A database that is
// parked never closes, so it would keep its locks and files, and its other goroutines could still write.
type Fence struct {
	vfs.FS
	gate sync.RWMutex // read-locked for each change of the disk, and locked for good by Shut
	open sync.Map     // its keys are the files and locks
}

// Shut waits for the changes under way, and closes all that is open. Any later change blocks for ever. Call it once.
func (f *Fence) Shut() {
	f.gate.Lock()
	for held := range f.open.Range {
		_ = held.(io.Closer).Close() // as at a crash, nothing depends on it
	}
}

func (f *Fence) pass(change func() error) error {
	f.gate.RLock()
	defer f.gate.RUnlock()
	return change()
}

func passWith[T any](f *Fence, change func() (T, error)) (T, error) {
	f.gate.RLock()
	defer f.gate.RUnlock()
	return change()
}

func (f *Fence) file(open func() (vfs.File, error)) (vfs.File, error) {
	return passWith(f, func() (vfs.File, error) {
		file, err := open()
		if err != nil {
			return nil, err
		}
		file = &sharedFile{File: file}
		return &fencedFile{file, f.hold(file)}, nil
	})
}

// A holding is a file or a lock that Shut would close.
type holding struct {
	fence *Fence
	held  *struct{ io.Closer } // a key, even where the closer cannot be one
}

func (f *Fence) hold(c io.Closer) holding {
	h := holding{f, &struct{ io.Closer }{c}}
	f.open.Store(h.held, nil)
	return h
}

func (h holding) Close() error {
	return h.fence.pass(func() error {
		h.fence.open.Delete(h.held)
		return h.held.Close()
	})
}

// Lock implements vfs.FS.
func (f *Fence) Lock(name string) (io.Closer, error) {
	return passWith(f, func() (io.Closer, error) {
		lock, err := f.FS.Lock(name)
		if err != nil {
			return nil, err
		}
		return f.hold(lock), nil
	})
}

// Create implements vfs.FS.
func (f *Fence) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.file(func() (vfs.File, error) { return f.FS.Create(name, category) })
}

// Open implements vfs.FS.
func (f *Fence) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	return f.file(func() (vfs.File, error) { return f.FS.Open(name, options...) })
}

// OpenReadWrite implements vfs.FS.
func (f *Fence) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return f.file(func() (vfs.File, error) { return f.FS.OpenReadWrite(name, category, options...) })
}

// OpenDir implements vfs.FS.
func (f *Fence) OpenDir(name string) (vfs.File, error) {
	return f.file(func() (vfs.File, error) { return f.FS.OpenDir(name) })
}

// ReuseForWrite implements vfs.FS.
func (f *Fence) ReuseForWrite(from, to string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.file(func() (vfs.File, error) { return f.FS.ReuseForWrite(from, to, category) })
}

// Link implements vfs.FS.
func (f *Fence) Link(from, to string) error {
	return f.pass(func() error { return f.FS.Link(from, to) })
}

// Rename implements vfs.FS.
func (f *Fence) Rename(from, to string) error {
	return f.pass(func() error { return f.FS.Rename(from, to) })
}

// Remove implements vfs.FS.
func (f *Fence) Remove(name string) error { return f.pass(func() error { return f.FS.Remove(name) }) }

// RemoveAll implements vfs.FS.
func (f *Fence) RemoveAll(name string) error {
	return f.pass(func() error { return f.FS.RemoveAll(name) })
}

type fencedFile struct {
	vfs.File
	holding
}

func (f *fencedFile) Close() error    { return f.holding.Close() }
func (f *fencedFile) Sync() error     { return f.fence.pass(f.File.Sync) }
func (f *fencedFile) SyncData() error { return f.fence.pass(f.File.SyncData) }

func (f *fencedFile) SyncTo(length int64) (bool, error) {
	return passWith(f.fence, func() (bool, error) { return f.File.SyncTo(length) })
}

func (f *fencedFile) Write(p []byte) (int, error) {
	return passWith(f.fence, func() (int, error) { return f.File.Write(p) })
}

func (f *fencedFile) WriteAt(p []byte, offset int64) (int, error) {
	return passWith(f.fence, func() (int, error) { return f.File.WriteAt(p, offset) })
}

func (f *fencedFile) Preallocate(offset, length int64) error {
	return f.fence.pass(func() error { return f.File.Preallocate(offset, length) })
}
