package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"noterelay.example/noterelay/internal/testnet/try"
)

// A crash is a disk after a power cut, and the last round known to be durable before it.
type crash struct {
	fs      *vfs.MemFS
	durable int
}

// linkLocked keeps Link apart from CrashClone. MemFS.Link takes its read lock twice, so they can deadlock.
type linkLocked struct {
	vfs.FS
	mu *sync.Mutex
}

func (fs linkLocked) Link(from, to string) error {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	return fs.FS.Link(from, to)
}

// crashesDuring runs work on fs, and copies what a power cut would leave before one write in oneIn.
func crashesDuring(fs *vfs.MemFS, seed uint64, oneIn int, work func(fs vfs.FS, durable *atomic.Int64)) []crash {
	var (
		mu      sync.Mutex
		crashes []crash
		durable atomic.Int64
		rng     = rand.New(rand.NewPCG(seed, 1))
	)
	work(errorfs.Wrap(linkLocked{fs, &mu}, errorfs.InjectorFunc(func(op errorfs.Op) error {
		mu.Lock()
		defer mu.Unlock()
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && rng.IntN(oneIn) == 0 {
			known := int(durable.Load())
			crashes = append(crashes, crash{fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * rng.IntN(3), RNG: rng}), known})
		}
		return nil
	})), &durable)
	return crashes
}

func TestCrashKeepsAPrefixOfRounds(t *testing.T) {
	for seed := range uint64(4) {
		h := newHistory(seed)
		crashes := crashesDuring(vfs.NewCrashableMem(), seed, 10, func(fs vfs.FS, durable *atomic.Int64) {
			s := mustOpen(t, fs, busy)
			rounds, done := make(chan Round, 2), make(chan error)
			go func() {
				var err error
				for r := range rounds {
					err = errors.Join(err, r.Sync())
					durable.Add(1)
				}
				done <- err
			}()
			for range 120 {
				rounds <- h.round(s)
			}
			close(rounds)
			try.OK(t, <-done)
			try.OK(t, s.Close())
		})
		if len(crashes) < 20 {
			t.Fatalf("only %d crashes", len(crashes))
		}
		for i, c := range crashes {
			recoverAndCrashAgain(t, h, c, uint64(i))
		}
	}
}

func recoverAndCrashAgain(t *testing.T, h *history, c crash, seed uint64) {
	again := crashesDuring(c.fs, seed, 25, func(fs vfs.FS, durable *atomic.Int64) {
		durable.Store(int64(c.durable))
		s := mustOpen(t, fs, busy)
		durable.Store(int64(h.verify(t, s, c.durable))) // what recovery showed must stay
		try.OK(t, s.Close())
	})
	for _, c := range again {
		s := mustOpen(t, c.fs, busy)
		h.verify(t, s, c.durable)
		try.OK(t, s.Close())
	}
}

func TestDiskErrorFailsTheStoreForGood(t *testing.T) {
	writes := []errorfs.OpKind{errorfs.OpFileWrite}
	syncs := []errorfs.OpKind{errorfs.OpFileSync, errorfs.OpFileSyncData}
	for _, file := range []string{".log", stagingDir + "/", tablesDir + "/0", "MANIFEST"} {
		for errno, kinds := range map[syscall.Errno][]errorfs.OpKind{syscall.ENOSPC: writes, syscall.EIO: syncs} {
			t.Run(fmt.Sprint(file, " ", errno), func(t *testing.T) { failOnce(t, file, kinds, errno) })
		}
	}
}

func failOnce(t *testing.T, file string, kinds []errorfs.OpKind, errno syscall.Errno) {
	var armed atomic.Bool
	disk, h, durable := vfs.NewCrashableMem(), newHistory(1), 0
	s := mustOpen(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if slices.Contains(kinds, op.Kind) && strings.Contains(op.Path, file) && armed.Swap(false) {
			return errno
		}
		return nil
	})), busy)
	try.Until(t, "a Sync fails", func() bool {
		if durable == 20 {
			armed.Store(true)
		}
		if h.round(s).Sync() != nil {
			return true
		}
		durable++
		return false
	})
	for _, err := range []error{h.round(s).Sync(), s.Seal().Sync(), s.Close()} {
		if !errors.Is(err, errno) || errors.Is(err, ErrDamaged) {
			t.Errorf("got %v, want %v and no damage", err, errno)
		}
	}
	s = mustOpen(t, disk.CrashClone(vfs.CrashCloneCfg{}), busy)
	h.verify(t, s, durable)
	try.OK(t, s.Close())
}
