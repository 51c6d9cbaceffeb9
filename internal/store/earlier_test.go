package store

import (
	"errors"
	"maps"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"noterelay.example/noterelay/internal/testnet/try"
)

// forEarlierFormats runs a test on a node of each stored network, with what its map holds.
func forEarlierFormats(t *testing.T, test func(t *testing.T, fresh func() *vfs.MemFS, want map[string]string)) {
	for _, name := range []string{"format1", "format2"} {
		t.Run(name, func(t *testing.T) {
			fresh := func() *vfs.MemFS {
				fs := vfs.NewCrashableMem()
				try.OK(t, makeDir(fs, testDir))
				try.Value(vfs.Clone(vfs.Default, fs, "../../testdata/"+name+"/nodes/0/store", testDir, vfs.CloneSync))
				return fs
			}
			s := mustOpen(t, fresh(), still)
			want := contents(s)
			try.OK(t, s.Close())
			if len(want) < 100 {
				t.Fatalf("the store holds only %d keys", len(want))
			}
			test(t, fresh, want)
		})
	}
}

// migrate opens a store, and waits until its log is in the tables or it fails.
func migrate(t *testing.T, fs vfs.FS) error {
	s, err := open(fs, testDir, still)
	if err != nil {
		return err
	}
	try.Until(t, "the log is in the tables", func() bool { return len(s.log.liveFiles()) == 0 || s.guard.Err() != nil })
	return s.Close()
}

func wantWhole(t *testing.T, fs vfs.FS, want map[string]string) {
	t.Helper()
	s := mustOpen(t, fs, still)
	if got := contents(s); !maps.Equal(got, want) {
		t.Fatalf("the store holds %d keys, which differ from its %d", len(got), len(want))
	}
	try.OK(t, s.Close())
}

func TestAnEarlierFormatOutlastsACrashInItsFirstStart(t *testing.T) {
	forEarlierFormats(t, func(t *testing.T, fresh func() *vfs.MemFS, want map[string]string) {
		for _, c := range crashesDuring(fresh(), 1, 1, func(fs vfs.FS, _ *atomic.Int64) { try.OK(t, migrate(t, fs)) }) {
			wantWhole(t, c.fs, want)
		}
	})
}

func TestAnEarlierFormatOutlastsAFullDiskInItsFirstStart(t *testing.T) {
	forEarlierFormats(t, func(t *testing.T, fresh func() *vfs.MemFS, want map[string]string) {
		for room := int64(0); ; room++ {
			var writes atomic.Int64
			disk := fresh()
			err := migrate(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind == errorfs.OpFileWrite && writes.Add(1) > room {
					return syscall.ENOSPC
				}
				return nil
			})))
			if errors.Is(err, ErrDamaged) {
				t.Fatalf("a disk with room for %d writes gave %v", room, err)
			}
			wantWhole(t, disk.CrashClone(vfs.CrashCloneCfg{}), want)
			if err == nil {
				return
			}
		}
	})
}
