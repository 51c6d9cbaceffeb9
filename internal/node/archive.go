package node

import (
	"cmp"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"time"

	"noterelay.example/noterelay/internal/archive"
	"noterelay.example/noterelay/internal/node/disk"
	"noterelay.example/noterelay/internal/protocol/host"
	"noterelay.example/noterelay/internal/protocol/tier"
)

// ArchiveFolder is the archive's usual name in the data folder. A wipe or a restore of that then takes the store and the archive together.
const ArchiveFolder = "archive"

func (cfg Config) archivePlace() string {
	return cmp.Or(cfg.Archive, filepath.Join(cfg.Data, ArchiveFolder))
}

func (cfg Config) archiveInData() bool {
	within, err := filepath.Rel(cfg.Data, cfg.archivePlace())
	return err == nil && filepath.IsLocal(within)
}

func (cfg Config) checkArchive() error {
	place := cfg.archivePlace()
	if _, err := archive.Open(place); err != nil || archive.IsURL(place) {
		return err
	}
	if info, err := os.Stat(place); err == nil && !info.IsDir() {
		return fmt.Errorf("archive (%s) must be a folder, and a file is in its way", place)
	}
	if (disk.Config{Data: cfg.Data}).InStore(place) {
		return fmt.Errorf("archive (%s) is inside the store's own folder, which is deleted after damage: name another", place)
	}
	return nil
}

// roomForHistory takes it that any folder may share the data's volume. One that does not uses up none of the room.
func (cfg Config) roomForHistory(d disk.Config) int64 {
	if archive.IsURL(cfg.Archive) {
		return math.MaxInt64
	}
	room, err := d.Surplus()
	if room <= 0 && err == nil { // the disk's own watcher reports an error
		d.Log.Warn("the disk has no room for a shard's history, so its move waits; grow the disk, or move the archive")
	}
	return room
}

func (cfg Config) tiers(d disk.Config) (host.Tiers, error) {
	bucket, err := archive.Open(cfg.archivePlace())
	return host.Tiers{
		Bucket: bucket, Window: cmp.Or(cfg.HotWindow, tier.DefaultWindow), Boot: time.Now().Add(cfg.ClockShift),
		Run: tier.Run, Pinned: tier.Pinned, BaseIDs: tier.BaseIDs, PackBytes: int(min(tier.PackBytes, cfg.ownMemory()/32)),
		Room: func() int64 { return cfg.roomForHistory(d) },
	}, err
}
