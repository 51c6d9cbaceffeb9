package testnet

import (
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
type FillingDisks struct{ low atomic.Bool }

// Fit gives a node such a disk.
func (d *FillingDisks) Fit(c *node.Config) { c.FS = fillingDisk{vfs.Default, &d.low} }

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
	low *atomic.Bool
}

func (d fillingDisk) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	if d.low.Load() {
		return vfs.DiskUsage{TotalBytes: 100 << 30, AvailBytes: 3 << 29}, nil
	}
	return d.FS.GetDiskUsage(path)
}
