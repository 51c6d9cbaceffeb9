package store

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"noterelay.example/noterelay/internal/testnet/try"
)

// tightFS reports as much free space as a test says.
type tightFS struct {
	vfs.FS
	free atomic.Uint64
}

func (fs *tightFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: fs.free.Load(), TotalBytes: 1 << 40}, nil
}

func TestLargeValuesAmongSmallOnesLeaveTheDisk(t *testing.T) {
	const large, small = 40, 20_000
	lim := busy
	lim.layerBytes, lim.logBytes = 32<<20, 32<<20
	s := mustOpen(t, vfs.NewMem(), lim)
	defer func() { try.OK(t, s.Close()) }()
	stored := func() uint64 { return s.tables.db.Metrics().Table.Local.LiveSize }
	key := func(i int) []byte { return fmt.Appendf(nil, "%08d", i) }
	for i := range small {
		size := 4
		if i%(small/large) == 0 {
			size = 250_000
		}
		s.Insert(key(i), make([]byte, size))
	}
	try.OK(t, s.Seal().Sync())
	try.Until(t, "the tables hold the values", func() bool { return stored() > large*250_000 })
	for i := 0; i < small; i += small / large {
		s.Delete(key(i))
	}
	try.OK(t, s.Seal().Sync())
	try.Until(t, "the large values are gone", func() bool { return stored() < 1<<20 })
	if left := len(contents(s)); left != small-large {
		t.Errorf("%d keys are left", left)
	}
}

func TestAQuietStoreGathersNoFiles(t *testing.T) {
	const checkpoints = 10 * mergeRun
	lim := busy
	lim.age = time.Millisecond
	s, want := mustOpen(t, vfs.NewMem(), lim), map[string]string{}
	defer func() { try.OK(t, s.Close()) }()
	for i := range checkpoints {
		key := fmt.Sprint("key", i)
		want[key] = strings.Repeat(key, bodyOver)
		s.Insert([]byte(key), []byte(want[key]))
		try.OK(t, s.Seal().Sync())
		try.Until(t, "its checkpoint", func() bool { m, _ := s.tables.readMark(); return m.Through == uint64(i+1) })
	}
	try.Until(t, "few files are left", func() bool { files, _ := s.tables.liveFiles(); return len(files) < 2*mergeRun })
	if !maps.Equal(contents(s), want) {
		t.Error("the merges changed the contents")
	}
}

func TestACompactionWithoutRoomWaitsAndTheStoreGoesOn(t *testing.T) {
	fs, h := &tightFS{FS: vfs.NewMem()}, newHistory(1)
	s := mustOpen(t, fs, busy)
	rounds := 0
	try.Until(t, "more checkpoints wait than a roomy store allows", func() bool {
		try.OK(t, h.round(s).Sync())
		rounds++
		return s.countOverlap() > maxOverlap
	})
	h.verify(t, s, rounds)
	fs.free.Store(1 << 40)
	try.Until(t, "they are compacted", func() bool { return s.countOverlap() < maxOverlap/2 })
	h.verify(t, s, rounds)
	try.OK(t, s.Close())
}

func TestTheBallastHoldsRoomUntilTheDiskIsNearlyFull(t *testing.T) {
	fs, dir := &tightFS{FS: vfs.Default}, t.TempDir()
	fs.free.Store(1 << 40)
	s, err := open(fs, dir, busy)
	try.OK(t, err)
	held := func() uint64 {
		info, err := os.Stat(filepath.Join(dir, BallastFile))
		if errors.Is(err, os.ErrNotExist) {
			return 0
		}
		try.OK(t, err)
		return 512 * uint64(info.Sys().(*syscall.Stat_t).Blocks)
	}
	s.Put([]byte("key"), make([]byte, 1<<20))
	try.OK(t, s.Seal().Sync())
	try.Until(t, "the ballast takes real space", func() bool { return held() >= busy.workingRoom()*3/4 })
	try.OK(t, s.Close())

	fs.free.Store(0)
	slow := busy
	slow.tick = time.Hour // so that only the start can drop it
	s, err = open(fs, dir, slow)
	try.OK(t, err)
	if held() != 0 || len(s.Get([]byte("key"))) != 1<<20 {
		t.Errorf("a start on a full disk left a ballast of %d bytes, or lost the value", held())
	}
	try.OK(t, s.Close())
}

func TestAnExhaustedQuotaDropsTheBallast(t *testing.T) {
	var exhausted atomic.Bool
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if exhausted.Load() && op.Kind == errorfs.OpCreate {
			return syscall.EDQUOT
		}
		return nil
	}))
	s, ballast := mustOpen(t, fs, still), fs.PathJoin(testDir, BallastFile)
	try.OK(t, try.Value(fs.Create(ballast, vfs.WriteCategoryUnspecified)).Close())
	exhausted.Store(true)
	for h := newHistory(1); h.round(s).Sync() == nil; {
	}
	if err := s.Close(); !OutOfRoom(err) {
		t.Fatalf("the store ended with %v", err)
	}
	if _, err := fs.Stat(ballast); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("the ballast is still there: %v", err)
	}
}

func TestLimitsFitASmallMachine(t *testing.T) {
	const disk, memory = 400 << 20, 256 << 20
	small, large := fit(Budget{Memory: memory, Files: 256}, disk), fit(Budget{}, 0)
	if small.workingRoom() > disk/16 || 3*small.layerBytes+int(small.cacheBytes) > memory/2 || small.openTables != 64 {
		t.Errorf("a small machine gets %+v", small)
	}
	if large.layerBytes != 64<<20 || large.logBytes != 128<<20 || large.openTables != 1000 {
		t.Errorf("a large machine gets %+v", large)
	}
}
