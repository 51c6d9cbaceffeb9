package statestore

import (
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"noterelay.example/noterelay/internal/pebbleguard"
)

// guardedFS keeps the failures of Pebble's logs from Pebble, which meets some with a panic that
// cannot be recovered. They go to the guard instead, and from then on nothing is added to any log.
// So the folder is left as by a crash, and no caller is told that a dropped write is durable.
type guardedFS struct {
	vfs.FS
	guard *pebbleguard.Guard
}

func (fs guardedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if !strings.HasSuffix(name, ".log") {
		return fs.FS.Create(name, category)
	}
	return fs.log(func() (vfs.File, error) { return fs.FS.Create(name, category) })
}

// ReuseForWrite is used for logs only.
func (fs guardedFS) ReuseForWrite(old, name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return fs.log(func() (vfs.File, error) { return fs.FS.ReuseForWrite(old, name, category) })
}

func (fs guardedFS) log(create func() (vfs.File, error)) (file vfs.File, err error) {
	try(fs.guard, func() error { file, err = create(); return err })
	if file == nil || err != nil {
		file, err = vfs.NewMem().Create("log", vfs.WriteCategoryUnspecified)
	}
	return guardedLog{file, fs.guard}, err
}

func (fs guardedFS) OpenDir(name string) (vfs.File, error) {
	dir, err := fs.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return guardedDir{dir, fs.guard}, nil
}

// try does nothing after a failure.
func try(guard *pebbleguard.Guard, call func() error) {
	if guard.Err() == nil {
		_ = guard.Fail(call())
	}
}

type guardedLog struct {
	vfs.File
	guard *pebbleguard.Guard
}

func (l guardedLog) Write(p []byte) (int, error) {
	try(l.guard, func() error { _, err := l.File.Write(p); return err })
	return len(p), nil
}

func (l guardedLog) Sync() error     { try(l.guard, l.File.Sync); return nil }
func (l guardedLog) SyncData() error { try(l.guard, l.File.SyncData); return nil }
func (l guardedLog) Close() error    { _ = l.guard.Fail(l.File.Close()); return nil }

// SyncTo starts nothing early, since every write is synced anyway.
func (guardedLog) SyncTo(int64) (bool, error) { return false, nil }

type guardedDir struct {
	vfs.File
	guard *pebbleguard.Guard
}

// Sync cannot feign success, since Pebble would go on to delete files that are still needed.
func (d guardedDir) Sync() error {
	if err := d.File.Sync(); err != nil {
		d.guard.Fatalf("%v", err)
	}
	return nil
}
