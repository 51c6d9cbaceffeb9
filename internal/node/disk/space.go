package disk

import (
	"context"
	"syscall"
	"time"

	"noterelay.example/noterelay/internal/pause"
	"noterelay.example/noterelay/internal/protocol/lane"
)

const (
	reserveBytes = 2 << 30 // kept free for the transitions that free more, or a quarter of a small disk
	lookEvery    = 1 << 18 // bytes written, since a catch-up can outrun any timer

	startBytes = 1 << 20          // without which a start is hopeless
	startEvery = 10 * time.Second // on a disk that stays nearly full
)

func reserveOf(diskBytes uint64) uint64 { return min(reserveBytes, diskBytes/4) }

// Room is what a disk has left.
type Room struct {
	Space lane.Space
	Free  uint64 // bytes
}

// Room says how full the disk is.
func (d Config) Room() (Room, error) {
	usage, err := d.FS.GetDiskUsage(d.Data)
	r := Room{lane.Roomy, usage.AvailBytes}
	switch reserve := reserveOf(usage.TotalBytes); {
	case r.Free < reserve/8:
		r.Space = lane.Exhausted
	case r.Free < reserve/2:
		r.Space = lane.Critical
	case r.Free < reserve:
		r.Space = lane.Low
	}
	return r, err
}

// Inodes returns how many more files the disk can hold, and how many in all. Both are 0 if it tells of no limit.
func (d Config) Inodes() (free, all uint64) {
	var stat syscall.Statfs_t
	if syscall.Statfs(d.Data, &stat) != nil {
		return 0, 0
	}
	return stat.Ffree, stat.Files
}

// AwaitLessRoom waits for a while, or until the store's writes have taken a good part of the room. It reports whether ctx is still live.
func (d *Disk) AwaitLessRoom(ctx context.Context, was Room, longest time.Duration) bool {
	timeout := time.After(longest)
	for {
		select {
		case <-ctx.Done():
			return false
		case <-timeout:
			return true
		case <-d.watch.wroteMuch:
			if now, _ := d.Room(); now.Space > was.Space || now.Free < was.Free/8*7 { // the caller looks again, and sees any error
				return true
			}
		}
	}
}

// awaitRoom waits until a store that ran out of room is worth another start. It does not wait
// for plenty, since only a running store can delete the notes that have been consumed since.
func (d Config) awaitRoom(ctx context.Context) error {
	for began := time.Now(); pause.For(ctx, time.Second); {
		r, err := d.Room()
		if err != nil || r.Space < lane.Critical || r.Free >= startBytes && time.Since(began) >= startEvery {
			return err
		}
	}
	return nil
}
