package store

import (
	"errors"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	workFor = 400 * time.Microsecond
	restFor = time.Millisecond
)

// restingFS makes whoever writes a table rest after each moment of work. A checkpoint
// or a compaction at full speed takes one of a small node's two cores for
// hundreds of milliseconds, and every acknowledgment waits.
type restingFS struct {
	vfs.FS
	hurry func() bool // the writes are falling behind
}

func (fs *restingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := fs.FS.Create(name, category)
	if err != nil || !strings.HasSuffix(name, ".sst") {
		return f, err
	}
	return &restingFile{File: f, hurry: fs.hurry, rester: rester{time.Now()}}, nil
}

type restingFile struct {
	vfs.File
	hurry func() bool
	rester
}

func (f *restingFile) Write(p []byte) (int, error) {
	f.rest(f.hurry)
	return f.File.Write(p)
}

// removeInSteps removes a large file that nothing reads any more. To free all its pages and blocks
// at once would hold a core, and a disk that is told of free blocks, for 10 ms or more for each 32 MiB.
func removeInSteps(fs vfs.FS, path string, between func()) error {
	if _, err := fs.Stat(path); err != nil {
		return err
	}
	f, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil { // a disk that is full or short of files still needs the room
		return fs.Remove(path)
	}
	err = fs.Remove(path)
	for shorten(f, syncEvery) {
		between()
	}
	return errors.Join(err, f.Close())
}

// A rester knows when its goroutine last rested.
type rester struct{ rested time.Time }

func (r *rester) rest(hurry func() bool) {
	if time.Since(r.rested) >= workFor && !hurry() {
		time.Sleep(restFor)
		r.rested = time.Now()
	}
}
