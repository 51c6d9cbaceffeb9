package statestore

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// fullFor returns a disk on which, while full is set, files with this in their name cannot be written.
func fullFor(name string, full *atomic.Bool) vfs.FS {
	return errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if full.Load() && op.Kind.ReadOrWrite() == errorfs.OpIsWrite && op.Kind != errorfs.OpFileClose && strings.Contains(filepath.Base(op.Path), name) {
			return syscall.ENOSPC
		}
		return nil
	}))
}

func TestAFullDiskIsAnErrorAndLosesNothing(t *testing.T) {
	for name, c := range map[string]struct {
		file    string
		bytes   int
		reopens bool // in this process
	}{
		"the log":      {".log", 100, true},
		"the next log": {".log", 4 << 20, true},
		"a table":      {".sst", 64 << 10, false},
		"the manifest": {"MANIFEST", 64 << 10, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var full atomic.Bool
			dir := t.TempDir()
			s, err := open(t.Context(), dir, fullFor(c.file, &full))
			saved := -1
			for ; err == nil && saved < 5000; saved++ {
				err = s.Apply([]Edit{{Key: fmt.Sprint(saved + 1), Value: make([]byte, c.bytes)}})
				full.Store(true)
			}
			if _, readErr := s.Get("0"); !errors.Is(err, syscall.ENOSPC) || !errors.Is(readErr, syscall.ENOSPC) {
				t.Fatalf("a write gave %v, and then a read %v", err, readErr)
			}
			if err := s.Close(); !errors.Is(err, syscall.ENOSPC) {
				t.Errorf("closing gave %v", err)
			}
			if !c.reopens {
				left := dir
				dir = t.TempDir()
				if os.CopyFS(dir, os.DirFS(left)) != nil {
					t.Fatal("cannot copy the folder")
				}
			}
			s, err = Open(t.Context(), dir)
			if err != nil {
				t.Fatal(err)
			}
			for key := range saved {
				if value, err := s.Get(fmt.Sprint(key)); len(value) != c.bytes {
					t.Errorf("write %d of %d is lost: %v", key, saved, err)
				}
			}
			if err := errors.Join(s.Apply([]Edit{{Key: "more", Value: []byte{1}}}), s.Close()); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestOpeningOnAFullDiskIsAnError(t *testing.T) {
	for _, file := range []string{".log", ".sst", "MANIFEST"} {
		t.Run(file, func(t *testing.T) {
			t.Parallel()
			var full atomic.Bool
			dir, disk := t.TempDir(), fullFor(file, &full)
			s, err := open(t.Context(), dir, disk)
			if err != nil || errors.Join(s.Apply([]Edit{{Key: "k", Value: []byte{1}}}), s.Close()) != nil {
				t.Fatal("cannot fill the store:", err)
			}
			full.Store(true)
			if _, err := open(t.Context(), dir, disk); !errors.Is(err, syscall.ENOSPC) {
				t.Errorf("got %v", err)
			}
		})
	}
}

func TestAFreeFolderOpensThoughTheTimeIsUp(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 0)
	defer cancel()
	dir := t.TempDir()
	s, err := Open(ctx, dir)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := Open(ctx, dir); !errors.Is(err, ErrLocked) {
		t.Errorf("a second owner got %v", err)
	}
	if err := s.Close(); err != nil {
		t.Error(err)
	}
}
