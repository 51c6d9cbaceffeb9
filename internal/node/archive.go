package node

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"noterelay.example/noterelay/internal/archive"
	"noterelay.example/noterelay/internal/node/disk"
	"noterelay.example/noterelay/internal/protocol/host"
	"noterelay.example/noterelay/internal/protocol/tier"
)

// ArchiveFolder is the archive's usual name in the data folder. A wipe or a restore of that then takes the store and the archive together.
const ArchiveFolder = "archive"

const mountPatience = 3 * time.Second

func (cfg Config) archivePlace() string {
	return cmp.Or(cfg.Archive, filepath.Join(cfg.Data, ArchiveFolder))
}

// archiveInData follows links in the background, since a node starts while its archive's mount hangs.
func (cfg Config) archiveInData() func() bool {
	within, err := filepath.Rel(cfg.Data, cfg.archivePlace())
	var inside atomic.Bool
	inside.Store(err == nil && filepath.IsLocal(within))
	if !inside.Load() && !archive.IsURL(cfg.Archive) {
		go func() { inside.Store(disk.Config{Data: cfg.Data}.InData(cfg.archivePlace())) }()
	}
	return inside.Load
}

func (cfg Config) checkArchive() error {
	place := cfg.archivePlace()
	if _, err := archive.Open(place); err != nil || archive.IsURL(place) {
		return err
	}
	return unlessHung(func() error { return cfg.checkFolder(place) })
}

// unlessHung passes a check that does not end, since a node starts while its archive is down.
func unlessHung(check func() error) error {
	answer := make(chan error, 1)
	go func() { answer <- check() }()
	select {
	case err := <-answer:
		return err
	case <-time.After(mountPatience):
		return nil
	}
}

func (cfg Config) checkFolder(place string) error {
	if info, err := os.Stat(place); err == nil && !info.IsDir() {
		return fmt.Errorf("archive (%s) must be a folder, and a file is in its way", place)
	}
	if (disk.Config{Data: cfg.Data}).InStore(place) {
		return fmt.Errorf("archive (%s) is inside the store's own folder, which is deleted after damage: name another", place)
	}
	return nil
}

func (cfg Config) roomForHistory(d disk.Config) func() host.Room {
	folder := &disk.Neighbour{Config: d, Folder: cfg.archivePlace()}
	room := func() host.Room {
		if archive.IsURL(cfg.Archive) || !folder.Shares() {
			return host.AmpleRoom
		}
		surplus := d.Surplus()
		return host.Room{Spare: surplus.Spare / int64(cfg.Loops), Loan: surplus.Loan / int64(cfg.Loops)}
	}
	room() // for its first look
	return room
}

func (cfg Config) tiers(k int, d disk.Config) (host.Tiers, error) {
	bucket, err := archive.Open(cfg.archivePlace())
	return host.Tiers{
		Bucket: bucket, Window: cmp.Or(cfg.HotWindow, tier.DefaultWindow), Boot: time.Now().Add(cfg.ClockShift),
		Run: tier.Run, Pinned: tier.Pinned, BaseIDs: tier.BaseIDs, BaseOutputs: tier.BaseOutputs,
		PackBytes: int(min(tier.PackBytes, cfg.ownMemory()/32/int64(cfg.sharers(k)))),
		Room:      cfg.roomForHistory(d),
	}, err
}
