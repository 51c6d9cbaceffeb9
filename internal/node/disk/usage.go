package disk

import (
	"path/filepath"

	"noterelay.example/noterelay/internal/store"
)

// Usage returns how many bytes the store takes without its ballast, and by how many it can grow before the disk is low.
func (d Config) Usage() (used, spare int64, err error) {
	usage, err := d.FS.GetDiskUsage(d.Data)
	folder := filepath.Join(d.Data, storeFolder)
	return d.size(folder) - d.size(filepath.Join(folder, store.BallastFile)), int64(usage.AvailBytes) - int64(reserveOf(usage.TotalBytes)), err
}

// size leaves out the files that go while it looks.
func (d Config) size(path string) (bytes int64) {
	info, err := d.FS.Stat(path)
	if err != nil {
		return 0
	}
	if !info.IsDir() {
		return info.Size()
	}
	names, _ := d.FS.List(path)
	for _, name := range names {
		bytes += d.size(filepath.Join(path, name))
	}
	return bytes
}
