package store

import (
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"noterelay.example/noterelay/internal/testnet/try"
)

// Pebble takes a manifest that it cannot write for the end of the process.
func TestAStoreOpensAgainAfterItsManifestFoundNoRoom(t *testing.T) {
	for _, running := range []bool{false, true} {
		var full atomic.Bool
		fs, h := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if full.Load() && op.Kind == errorfs.OpFileWrite && strings.Contains(op.Path, "MANIFEST") {
				return syscall.ENOSPC
			}
			return nil
		})), newHistory(1)
		s, synced := mustOpen(t, fs, busy), 1
		try.OK(t, h.round(s).Sync())
		var err error
		if running {
			for full.Store(true); h.round(s).Sync() == nil; {
				synced++
			}
			err = s.Close()
		} else {
			try.OK(t, s.Close())
			full.Store(true)
			_, err = open(fs, testDir, busy)
		}
		if !errors.Is(err, syscall.ENOSPC) {
			t.Fatalf("the full disk gave %v", err)
		}
		full.Store(false)
		s = mustOpen(t, fs, busy)
		h.verify(t, s, synced)
		try.OK(t, s.Close())
	}
}
