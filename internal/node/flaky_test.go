package node_test

import (
	"io/fs"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"noterelay.example/noterelay/internal/format"
)

const gib = 1 << 30

// A flakyDisk is the real file system, with switches for its failures.
type flakyDisk struct {
	vfs.FS
	free       atomic.Uint64             // of 100 GiB; at 0, writes fail
	claimsRoom atomic.Bool               // it reports room all the same, as a disk does that another program has just filled
	small      atomic.Pointer[smallDisk] // if set, it decides what is free
	unreadable atomic.Pointer[badBlocks]
	noNewFiles atomic.Pointer[syscall.Errno] // as with no inodes, or over a quota
	syncFails  atomic.Bool
	stalled    sync.RWMutex
	logSyncs   atomic.Int32 // under way, or held up
}

func newFlakyDisk() *flakyDisk {
	d := &flakyDisk{}
	d.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(d.inject))
	d.free.Store(50 * gib)
	return d
}

func (d *flakyDisk) inject(op errorfs.Op) error {
	if errno := d.noNewFiles.Load(); errno != nil && op.Kind == errorfs.OpCreate {
		return *errno
	}
	switch op.Kind {
	case errorfs.OpFileSync, errorfs.OpFileSyncData:
		if strings.HasSuffix(op.Path, ".log") || strings.HasSuffix(op.Path, "/store") { // a new log file syncs its folder
			d.logSyncs.Add(1)
			defer d.logSyncs.Add(-1)
		}
		d.stalled.RLock()
		defer d.stalled.RUnlock()
		if d.syncFails.Load() {
			return syscall.EIO
		}
	case errorfs.OpCreate, errorfs.OpFileWrite, errorfs.OpFileWriteAt:
		if small := d.small.Load(); d.free.Load() == 0 || small != nil && small.free() == 0 {
			return syscall.ENOSPC
		}
	case errorfs.OpFileRead, errorfs.OpFileReadAt:
		if bad := d.unreadable.Load(); bad != nil && strings.HasSuffix(op.Path, bad.suffix) && bad.last() {
			return &fs.PathError{Op: "read", Path: op.Path, Err: syscall.EIO}
		}
	}
	return nil
}

func (d *flakyDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if small := d.small.Load(); small != nil {
		return vfs.DiskUsage{TotalBytes: small.size, AvailBytes: small.free()}, nil
	}
	if d.claimsRoom.Load() {
		return vfs.DiskUsage{TotalBytes: 100 * gib, AvailBytes: 50 * gib}, nil
	}
	return vfs.DiskUsage{TotalBytes: 100 * gib, AvailBytes: d.free.Load()}, nil
}

// badBlocks make the files with a suffix unreadable, for as long as they last.
type badBlocks struct {
	suffix string
	last   func() bool
}

// A smallDisk has room for so many bytes in a folder.
type smallDisk struct {
	folder string
	size   uint64
}

func (d *smallDisk) free() uint64 {
	used := uint64(0)
	_ = filepath.Walk(d.folder, func(_ string, info fs.FileInfo, err error) error {
		if err == nil { // a running node may have just removed it
			used += uint64(info.Size())
		}
		return nil
	})
	return d.size - min(used, d.size)
}

// stall holds up every sync until resume is called.
func (d *flakyDisk) stall() (resume func()) {
	d.stalled.Lock()
	return sync.OnceFunc(d.stalled.Unlock)
}

// hangInSync returns once the round of each of the node's loops has waited a second for the disk. It goes on waiting until resume is called.
func (m *machine) hangInSync() (resume func()) {
	r := m.rig
	r.Helper()
	resume = m.disk.stall()
	r.Cleanup(resume)
	elsewhere := r.first(int(r.net.OperatorOf(m.Key.Address())+1) % len(r.machines)).open()
	r.await("the node syncs a round", func() bool {
		elsewhere.send(r.note(format.GenerateKey(), 8))
		return int(m.disk.logSyncs.Load()) >= m.Loops
	})
	time.Sleep(time.Second)
	return resume
}
