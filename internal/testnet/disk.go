package testnet

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/node"
	"noterelay.example/noterelay/internal/pause"
)

// FillingDisks are real disks that all say that they are low once a test wants it.
type FillingDisks struct {
	// Left is how many bytes of 100 GiB are then free. By default that is enough for small control writes.
	Left uint64
	low  atomic.Bool
}

// Fit gives a node such a disk.
func (d *FillingDisks) Fit(c *node.Config) {
	c.FS = fillingDisk{vfs.Default, &d.low, cmp.Or(d.Left, 3<<29)}
}

// Fill returns once every operator takes only what frees room.
func (d *FillingDisks) Fill(ctx context.Context, c *client.Client) {
	d.low.Store(true)
	hasRoom := func(o client.OperatorStatus) bool { return !o.Health.DiskFull }
	for slices.ContainsFunc(c.Status(ctx).Operators, hasRoom) && pause.For(ctx, 50*time.Millisecond) {
	}
}

// Empty undoes Fill, in a moment.
func (d *FillingDisks) Empty() { d.low.Store(false) }

type fillingDisk struct {
	vfs.FS
	low  *atomic.Bool
	left uint64
}

func (d fillingDisk) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	if d.low.Load() {
		return vfs.DiskUsage{TotalBytes: 100 << 30, AvailBytes: d.left}, nil
	}
	return d.FS.GetDiskUsage(path)
}
