package disk

import (
	"crypto/rand"
	"errors"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const probeBytes = 16 << 10 // too many for a file system to keep among its own records

// Two probes may run at once, so each has its file.
const (
	damageProbe = "probe-for-damage"
	hangProbe   = "probe-for-a-hang"
)

// Touch returns once the node's disks have answered, even if that is with an error.
func (d Config) Touch() {
	_ = d.FS.MkdirAll(d.Data, 0o700)
	_ = d.probe(filepath.Join(d.Data, hangProbe))
	if d.DurableCounter != "" {
		_ = d.probe(filepath.Join(d.DurableCounter, hangProbe))
	}
}

// probe writes a file and reads it back from the device. Anything less can be answered from the kernel's cache.
func (d Config) probe(path string) (err error) {
	file, err := d.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close(), d.FS.Remove(path)) }()
	noise := make([]byte, probeBytes)
	rand.Read(noise)
	if _, err := file.Write(noise); err != nil {
		return err
	}
	if err := file.Sync(); err != nil {
		return err
	}
	dropCached(file)
	return d.readThrough(path)
}
