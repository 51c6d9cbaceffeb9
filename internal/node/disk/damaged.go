package disk

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"noterelay.example/noterelay/internal/store"
)

const damagedPrefix = "damaged-"

// setAside keeps a damaged store, which may hold the only copy of something if more has failed than the promises cover.
func (d Config) setAside(cause error) error {
	aside := filepath.Join(d.Data, fmt.Sprint(damagedPrefix, time.Now().UnixNano()))
	d.Log.Error("the data is damaged; setting it aside until a fresh copy is complete", "folder", aside, "error", cause)
	if err := d.FS.Rename(filepath.Join(d.Data, storeFolder), aside); err != nil {
		return err
	}
	return d.FS.RemoveAll(filepath.Join(aside, store.BallastFile))
}

// hasBadBlock reports whether an error came from reading a file of the store that still cannot be read.
// A disk that fails once, or fails as a whole, may well have all its data.
func (d Config) hasBadBlock(cause error) bool {
	read, ok := errors.AsType[*fs.PathError](cause)
	if !ok || !isUnreadable(read) || !strings.HasPrefix(read.Path, filepath.Join(d.Data, storeFolder)+"/") {
		return false
	}
	// The disk may fail or come back at any moment, so it is tried on both sides of the read.
	probe := filepath.Join(d.Data, damageProbe)
	return d.probe(probe) == nil && isUnreadable(d.readThrough(read.Path)) && d.probe(probe) == nil
}

// isUnreadable knows how file systems report a bad sector, or a checksum of their own that fails.
func isUnreadable(err error) bool {
	failed, ok := errors.AsType[*fs.PathError](err)
	return ok && failed.Op == "read" && slices.Contains([]error{syscall.EIO, syscall.EBADMSG, syscall.EUCLEAN}, failed.Err)
}

func (d Config) readThrough(path string) error {
	file, err := d.FS.Open(path)
	if err != nil {
		return err
	}
	_, err = io.Copy(io.Discard, file)
	return errors.Join(err, file.Close())
}

// Damaged returns the paths of the stores that Recover has set aside.
func (d Config) Damaged() (paths []string, err error) {
	names, err := d.FS.List(d.Data)
	for _, name := range names {
		if strings.HasPrefix(name, damagedPrefix) {
			paths = append(paths, filepath.Join(d.Data, name))
		}
	}
	return paths, err
}

// RemoveDamaged deletes the stores that Recover set aside. Call it once all that they may have vouched for is elsewhere.
func (d *Disk) RemoveDamaged() error {
	paths, err := d.Damaged()
	for _, path := range paths {
		d.Log.Info("deleting the damaged data", "folder", path)
		err = errors.Join(err, d.FS.RemoveAll(path))
	}
	return err
}
