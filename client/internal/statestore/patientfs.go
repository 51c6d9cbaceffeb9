package statestore

import (
	"context"
	"errors"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"noterelay.example/noterelay/internal/pause"
)

const (
	openAgain = 20 * time.Millisecond
	// openPatience outlasts a rush of connections. A longer shortage is a leak, which only a restart cures.
	openPatience = time.Minute
)

// patientFS waits out a shortage of open files. To Pebble every failed open is final, and would stop the desk for good.
type patientFS struct {
	vfs.FS
	life context.Context
}

func patiently[T any](ctx context.Context, open func() (T, error)) (T, error) {
	for began := time.Now(); ; {
		opened, err := open()
		short := errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE)
		if !short || time.Since(began) > openPatience || !pause.For(ctx, openAgain) {
			return opened, err
		}
	}
}

func (fs patientFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return patiently(fs.life, func() (vfs.File, error) { return fs.FS.Create(name, category) })
}

func (fs patientFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	return patiently(fs.life, func() (vfs.File, error) { return fs.FS.Open(name, options...) })
}

func (fs patientFS) OpenDir(name string) (vfs.File, error) {
	return patiently(fs.life, func() (vfs.File, error) { return fs.FS.OpenDir(name) })
}

func (fs patientFS) List(dir string) ([]string, error) {
	return patiently(fs.life, func() ([]string, error) { return fs.FS.List(dir) })
}

// ReuseForWrite renames once, and then opens as often as it takes.
func (fs patientFS) ReuseForWrite(old, name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := fs.Rename(old, name); err != nil {
		return nil, err
	}
	return patiently(fs.life, func() (vfs.File, error) { return fs.OpenReadWrite(name, category) })
}
