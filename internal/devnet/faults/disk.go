package faults

import (
	"bytes"
	"errors"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// maxUnsynced is how much of one file is held before it is written back unasked.
const maxUnsynced = 64 << 20

// Disk returns a file system that keeps unsynced writes in this process's memory,
// so that killing the process is a power cut. Like a kernel it may write back
// early: it does when a file is read. Changes to folders take effect at once.
func (m *Machine) Disk() vfs.FS {
	return &disk{FS: vfs.Default, machine: m, open: map[string]*file{}}
}

type disk struct {
	vfs.FS
	machine *Machine

	mu       sync.Mutex
	open     map[string]*file // files being written, and closed ones that were never synced
	busyTill time.Time
}

func (d *disk) Unwrap() vfs.FS { return d.FS }

func (d *disk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := d.FS.Create(name, category)
	return d.track(name, f, err)
}

func (d *disk) OpenReadWrite(name string, category vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	if err := d.writeBack(name); err != nil {
		return nil, err
	}
	f, err := d.FS.OpenReadWrite(name, category, opts...)
	return d.track(name, f, err)
}

func (d *disk) ReuseForWrite(from, to string, category vfs.DiskWriteCategory) (vfs.File, error) {
	d.forget(from)
	f, err := d.FS.ReuseForWrite(from, to, category)
	return d.track(to, f, err)
}

func (d *disk) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	if err := d.writeBack(name); err != nil {
		return nil, err
	}
	f, err := d.FS.Open(name, opts...)
	if writer := d.writer(name); err == nil && writer != nil {
		return reader{f, writer}, nil
	}
	return f, err
}

func (d *disk) Stat(name string) (vfs.FileInfo, error) {
	if err := d.writeBack(name); err != nil {
		return nil, err
	}
	return d.FS.Stat(name)
}

func (d *disk) Link(from, to string) error {
	return errors.Join(d.writeBack(from), d.FS.Link(from, to))
}

func (d *disk) Rename(from, to string) error {
	if err := d.FS.Rename(from, to); err != nil {
		return err
	}
	d.forget(to)
	d.mu.Lock()
	defer d.mu.Unlock()
	if f := d.open[from]; f != nil {
		delete(d.open, from)
		d.open[to], f.name = f, to
	}
	return nil
}

func (d *disk) Remove(name string) error {
	d.forget(name)
	return d.FS.Remove(name)
}

func (d *disk) track(name string, inner vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	f := &file{File: inner, disk: d, name: name}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.open[name] = f
	return f, nil
}

func (d *disk) writer(name string) *file {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.open[name]
}

func (d *disk) forget(name string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	delete(d.open, name)
}

func (d *disk) writeBack(name string) error {
	if f := d.writer(name); f != nil {
		return f.writeBack()
	}
	return nil
}

// throttle takes as long as the disk needs for n more bytes. It waits in small
// turns, so that files share the disk, and a healed disk is fast at once.
func (d *disk) throttle(n int) {
	const turn = 64 << 10
	for ; n > 0; n -= turn {
		speed := d.machine.now().DiskMiBPerS
		if speed == 0 {
			return
		}
		d.mu.Lock()
		wait := max(0, time.Until(d.busyTill)) + time.Duration(float64(min(n, turn))/(speed*(1<<20))*1e9)
		d.busyTill = time.Now().Add(wait)
		d.mu.Unlock()
		time.Sleep(wait)
	}
}

// A file is open for writing.
type file struct {
	vfs.File
	disk *disk
	name string // guarded by disk.mu

	mu       sync.Mutex
	unsynced []write
	size     int
	closed   bool // by its user, but not yet on the disk
}

// A write with a negative offset goes to the file's current position.
type write struct {
	offset int64
	data   []byte
}

func (f *file) Write(p []byte) (int, error) { return f.WriteAt(p, -1) }

func (f *file) WriteAt(p []byte, offset int64) (int, error) {
	f.mu.Lock()
	f.unsynced = append(f.unsynced, write{offset, bytes.Clone(p)})
	f.size += len(p)
	full := f.size > maxUnsynced
	f.mu.Unlock()
	if full {
		return len(p), f.writeBack()
	}
	return len(p), nil
}

func (f *file) writeBack() (err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.disk.throttle(f.size)
	for _, w := range f.unsynced {
		if w.offset < 0 {
			_, err = f.File.Write(w.data)
		} else {
			_, err = f.File.WriteAt(w.data, w.offset)
		}
		if err != nil {
			return err
		}
	}
	f.unsynced, f.size = nil, 0
	return f.release()
}

// release closes the real file once nothing more will be written to it.
func (f *file) release() error {
	if !f.closed || len(f.unsynced) > 0 {
		return nil
	}
	f.closed = false
	f.disk.mu.Lock()
	if f.disk.open[f.name] == f {
		delete(f.disk.open, f.name)
	}
	f.disk.mu.Unlock()
	return f.File.Close()
}

func (f *file) Close() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.closed = true
	return f.release()
}

func (f *file) Sync() error     { return errors.Join(f.writeBack(), f.File.Sync()) }
func (f *file) SyncData() error { return errors.Join(f.writeBack(), f.File.SyncData()) }

// SyncTo promises no durability, so it gives none.
func (f *file) SyncTo(int64) (bool, error) { return false, nil }

// Fd hides the descriptor, through which a caller could go round the cache.
func (f *file) Fd() uintptr { return vfs.InvalidFd }

func (f *file) Read(p []byte) (int, error)              { return reader{f.File, f}.Read(p) }
func (f *file) ReadAt(p []byte, off int64) (int, error) { return reader{f.File, f}.ReadAt(p, off) }
func (f *file) Stat() (vfs.FileInfo, error)             { return reader{f.File, f}.Stat() }

// A reader sees all that was written to its file so far.
type reader struct {
	vfs.File
	writer *file
}

func (r reader) Read(p []byte) (int, error) {
	if err := r.writer.writeBack(); err != nil {
		return 0, err
	}
	return r.File.Read(p)
}

func (r reader) ReadAt(p []byte, offset int64) (int, error) {
	if err := r.writer.writeBack(); err != nil {
		return 0, err
	}
	return r.File.ReadAt(p, offset)
}

func (r reader) Stat() (vfs.FileInfo, error) {
	if err := r.writer.writeBack(); err != nil {
		return nil, err
	}
	return r.File.Stat()
}
