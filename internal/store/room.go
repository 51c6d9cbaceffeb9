package store

import (
	"errors"
	"math"
	"os"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Freeing room takes room: a delete is first written to the log, then to a table, and only a
// compaction gives the space back. Two rules keep a store that has run out from being stuck.
//
// While there is room, the store holds some of it in a file of nothing, the ballast. It lets
// go of that when the disk is nearly full, whoever filled it, and so can still start and delete.
//
// A compaction never takes the last of the room, which the log needs. It gives up, its
// half-written files are deleted, and Pebble tries again later.

// BallastFile is the ballast's name in a store's folder. A copy of a store does not need it.
const BallastFile = "BALLAST"

// A room watches the free space of a store's disk.
type room struct {
	fs     vfs.FS
	dir    string
	limits limits
}

// free counts a disk that does not tell its space as endless.
func (r room) free() uint64 {
	usage, err := r.fs.GetDiskUsage(r.dir)
	if err != nil {
		return math.MaxUint64
	}
	return usage.AvailBytes
}

func (r room) short() bool { return r.free() < r.limits.workingRoom()/2 }

// dropBallastIfShort frees the ballast's space if the store needs it.
func (r room) dropBallastIfShort() error {
	if !r.short() {
		return nil
	}
	err := r.fs.Remove(r.fs.PathJoin(r.dir, BallastFile))
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	return err
}

// shed frees what a store that is not running can do without: the ballast, and a checkpoint that it did not finish.
func (r room) shed() error {
	return errors.Join(r.fs.RemoveAll(r.fs.PathJoin(r.dir, BallastFile)), r.fs.RemoveAll(r.fs.PathJoin(r.dir, stagingDir)))
}

// growBallast fits the ballast to a store of that many bytes, if there is room to spare.
// No step of a store needs more room than the store has data, so an empty one holds none.
func (r room) growBallast(stored uint64) error {
	path := r.fs.PathJoin(r.dir, BallastFile)
	want := min(stored, r.limits.workingRoom())
	held := uint64(0)
	if info, err := r.fs.Stat(path); err == nil {
		held = uint64(info.Size())
	}
	if want <= held+held/4 || r.free() < 4*r.limits.workingRoom() {
		return nil
	}
	file, err := r.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if fd := file.Fd(); fd != vfs.InvalidFd {
		err = allocate(fd, int64(want))
	}
	if OutOfRoom(err) || errors.Is(err, errors.ErrUnsupported) {
		err = nil // the store works without a ballast
	}
	return errors.Join(err, file.Close())
}

// yieldingFS keeps compactions from the last of the room.
type yieldingFS struct {
	vfs.FS
	room room
}

func (fs *yieldingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == compactionWrites && fs.room.free() < fs.room.limits.workingRoom()/4 {
		time.Sleep(fs.room.limits.tick) // Pebble would try again at once
		return nil, pebble.ErrCancelledCompaction
	}
	return fs.FS.Create(name, category)
}

const compactionWrites vfs.DiskWriteCategory = "pebble-compaction"

// keepRoom drops or grows the ballast, as the free space asks.
func (s *Store) keepRoom() error {
	stored := s.tables.db.Metrics().Table.Local.LiveSize
	for _, file := range s.log.liveFiles() {
		stored += uint64(file.used)
	}
	for _, length := range s.segments.durableLengths() {
		stored += length
	}
	return errors.Join(s.room.dropBallastIfShort(), s.room.growBallast(stored))
}

// OutOfRoom reports whether a write failed for want of bytes, inodes or quota. Free bytes show only the first.
func OutOfRoom(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}
