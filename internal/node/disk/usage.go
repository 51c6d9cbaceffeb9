package disk

import (
	"path/filepath"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/protocol/host"
	"noterelay.example/noterelay/internal/store"
)

// Usage returns how many bytes the store takes without its ballast, and by how many it can grow before the disk is low.
func (d Config) Usage() (used, spare int64, err error) {
	usage, err := d.FS.GetDiskUsage(d.Data)
	folder := filepath.Join(d.Data, storeFolder)
	return d.size(folder) - d.size(filepath.Join(folder, store.BallastFile)), int64(usage.AvailBytes) - int64(reserveOf(usage.TotalBytes)), err
}

// Surplus returns how many bytes packs can take. That leaves the reserve, and a quarter as much for new notes.
func (d Config) Surplus() host.Room {
	usage, _ := d.FS.GetDiskUsage(d.Data) // the disk's own watcher reports an error
	reserve := reserveOf(usage.TotalBytes)
	return host.Room{Spare: int64(usage.AvailBytes) - int64(reserve/4*5), Loan: int64(min(usage.AvailBytes, reserve) / 16)}
}

// TablesByShard returns about how many bytes each shard has in the store's tables.
func (d *Disk) TablesByShard() map[format.Shard]uint64 {
	sizes := map[format.Shard]uint64{}
	_ = d.Store.Weigh(host.KeyPrefix, func(prefix []byte, bytes uint64) { // what it fails to read, the scrub reports
		if host.Table(prefix[0]) >= host.TableLane { // the earlier ones are the node's
			sizes[host.ShardOfKey(prefix)] += bytes
		}
	})
	return sizes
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
