package disk

import "path/filepath"

// Usage returns how many bytes the store takes, and by how many it can grow before the disk is low.
func (d Config) Usage() (used, spare int64, err error) {
	usage, err := d.FS.GetDiskUsage(d.Data)
	return d.size(filepath.Join(d.Data, storeFolder)), int64(usage.AvailBytes) - int64(reserveOf(usage.TotalBytes)), err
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
