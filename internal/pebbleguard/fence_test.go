package pebbleguard

import (
	"errors"
	"io/fs"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestAReadThatMeetsAShutFenceFails(t *testing.T) {
	fence := &Fence{FS: vfs.NewMem()}
	file, err := fence.Create("table", vfs.WriteCategoryUnspecified)
	if err != nil {
		t.Fatal(err)
	}
	_, err = file.Write([]byte{1})
	go fence.Shut()
	for err == nil {
		_, err = file.ReadAt(make([]byte, 1), 0)
	}
	if !errors.Is(err, fs.ErrClosed) {
		t.Fatal(err)
	}
}
