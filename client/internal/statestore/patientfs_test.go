package statestore

import (
	"errors"
	"fmt"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// shortOfFiles returns a disk on which an open fails whenever fails says so.
func shortOfFiles(fails func() bool) vfs.FS {
	return errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		switch op.Kind {
		case errorfs.OpCreate, errorfs.OpOpen, errorfs.OpOpenDir, errorfs.OpList:
			if fails() {
				return syscall.EMFILE
			}
		}
		return nil
	}))
}

func TestAStoreOutlivesAShortageOfOpenFiles(t *testing.T) {
	var opens atomic.Int32
	s, err := open(t.Context(), t.TempDir(), shortOfFiles(func() bool { return opens.Add(1)%2 == 1 }))
	const writes = 100 // of enough bytes for several logs and tables
	for i := 0; i < writes && err == nil; i++ {
		err = s.Apply([]Edit{{Key: fmt.Sprint(i), Value: make([]byte, 128<<10)}})
	}
	if err != nil {
		t.Fatal(err)
	}
	for i := range writes {
		if value, err := s.Get(fmt.Sprint(i)); err != nil || len(value) != 128<<10 {
			t.Fatalf("write %d reads as %d bytes: %v", i, len(value), err)
		}
	}
	if err := s.Close(); err != nil {
		t.Error(err)
	}
}

func TestClosingEndsTheWaitForAnOpenFile(t *testing.T) {
	var short atomic.Bool
	waiting := make(chan struct{}, 1)
	s, err := open(t.Context(), t.TempDir(), shortOfFiles(func() bool {
		if short.Load() && len(waiting) == 0 {
			waiting <- struct{}{}
		}
		return short.Load()
	}))
	if err != nil {
		t.Fatal(err)
	}
	short.Store(true)
	written := make(chan error)
	go func() { written <- s.Apply([]Edit{{Key: "needs a new log", Value: make([]byte, 4<<20)}}) }()
	<-waiting
	_ = s.Close() // it reports the write's failure
	if err := <-written; !errors.Is(err, syscall.EMFILE) {
		t.Errorf("the write gave %v", err)
	}
}
