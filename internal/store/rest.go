package store

import (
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

// A rester knows when its goroutine last rested.
type rester struct{ rested time.Time }

func (r *rester) rest(hurry func() bool) {
	if time.Since(r.rested) >= workFor && !hurry() {
		time.Sleep(restFor)
		r.rested = time.Now()
	}
}
