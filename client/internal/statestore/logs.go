package statestore

import (
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// fusedFS keeps the failures of Pebble's logs from Pebble, which meets some with a panic that
// cannot be recovered. They blow the fuse instead, and from then on nothing is added to any log.
// So the folder is left as by a crash, and no caller is told that a dropped write is durable.
type fusedFS struct {
	vfs.FS
	*fuse
}

func (fs fusedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if !strings.HasSuffix(name, ".log") {
		return fs.FS.Create(name, category)
	}
	return fs.log(func() (vfs.File, error) { return fs.FS.Create(name, category) })
}

// ReuseForWrite is used for logs only.
func (fs fusedFS) ReuseForWrite(old, name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return fs.log(func() (vfs.File, error) { return fs.FS.ReuseForWrite(old, name, category) })
}

func (fs fusedFS) log(create func() (vfs.File, error)) (file vfs.File, err error) {
	fs.try(func() error { file, err = create(); return err })
	if file == nil || err != nil {
		file, err = vfs.NewMem().Create("log", vfs.WriteCategoryUnspecified)
	}
	return fusedLog{file, fs.fuse}, err
}

func (fs fusedFS) OpenDir(name string) (vfs.File, error) {
	dir, err := fs.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return fusedDir{dir, fs.fuse}, nil
}

// try does nothing once the fuse has blown.
func (f *fuse) try(call func() error) {
	if f.err() == nil {
		f.blowOn(call())
	}
}

type fusedLog struct {
	vfs.File
	*fuse
}

func (l fusedLog) Write(p []byte) (int, error) {
	l.try(func() error { _, err := l.File.Write(p); return err })
	return len(p), nil
}

func (l fusedLog) Sync() error     { l.try(l.File.Sync); return nil }
func (l fusedLog) SyncData() error { l.try(l.File.SyncData); return nil }
func (l fusedLog) Close() error    { l.blowOn(l.File.Close()); return nil }

// SyncTo starts nothing early, since every write is synced anyway.
func (fusedLog) SyncTo(int64) (bool, error) { return false, nil }

type fusedDir struct {
	vfs.File
	*fuse
}

// Sync cannot feign success, since Pebble would go on to delete files that are still needed.
func (d fusedDir) Sync() error {
	if err := d.File.Sync(); err != nil {
		d.Fatalf("%v", err)
	}
	return nil
}
