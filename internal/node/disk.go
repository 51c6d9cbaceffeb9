package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/pause"
	"noterelay.example/noterelay/internal/protocol/kv"
	"noterelay.example/noterelay/internal/protocol/lane"
	"noterelay.example/noterelay/internal/store"
)

const (
	storeFolder   = "store"
	damagedPrefix = "damaged-"

	reserveBytes = 2 << 30 // kept free for the transitions that free more, or a quarter of a small disk
	firstScrub   = time.Minute
	scrubEvery   = 6 * time.Hour
)

func (n *node) openDisk() (err error) {
	if err := n.FS.MkdirAll(n.Data, 0o700); err != nil {
		return err
	}
	n.store, err = store.OpenFS(n.FS, filepath.Join(n.Data, storeFolder))
	if err != nil {
		return err
	}
	n.witness, err = openWitness(n.Runtime, n.Data, n.identity())
	if err != nil {
		return errors.Join(err, n.store.Close())
	}
	return nil
}

// identity includes the seeds, since a copy of a local network has the same keys and runs beside it on other ports.
func (n *node) identity() string {
	identity := fmt.Sprint(n.Network.ID, n.self)
	for _, operator := range n.Network.Operators {
		identity += fmt.Sprint(operator.Seeds)
	}
	return identity
}

func (n *node) closeDisk() error { return errors.Join(n.store.Close(), n.witness.file.Close()) }

// save makes a round durable, and then tells the witness.
func (n *node) save(round store.Round, stamp wire.DiskStamp) error {
	began := time.Now()
	if err := round.Sync(); err != nil {
		// After a failed fsync the cache may hold what the disk does not, so the next start must not vouch for it.
		return errors.Join(fmt.Errorf("the disk failed: %w", err), n.witness.file.Truncate(0))
	}
	n.meter.syncs.Observe(time.Since(began).Seconds())
	return n.witness.write(stamp)
}

// guard turns the panic of a disk that cannot be read into an error.
func guard(run func() error) (err error) {
	defer func() {
		if r := recover(); r != nil {
			failure, ok := r.(kv.Failure)
			if !ok {
				panic(r)
			}
			err = failure.Err
		}
	}()
	return run()
}

// survive returns nil if the node can start again after err.
func (n *node) survive(ctx context.Context, err error) error {
	switch {
	case errors.Is(err, kv.ErrInconsistent):
		// A bug would strike every operator alike, and they must not all give up their data.
		return fmt.Errorf("%w; the checksums hold, so this may be a bug: %s is left as it is, see the runbook", err, n.Data)
	case errors.Is(err, store.ErrDamaged):
		// It may hold the only copy of something, if more has failed than the promises cover.
		aside := filepath.Join(n.Data, fmt.Sprint(damagedPrefix, time.Now().UnixNano()))
		n.Log.Error("the data is damaged; setting it aside until a fresh copy is complete", "folder", aside, "error", err)
		return n.FS.Rename(filepath.Join(n.Data, storeFolder), aside)
	case errors.Is(err, syscall.ENOSPC):
		n.Log.Error("the disk is full; waiting for room", "error", err)
		for pause.For(ctx, time.Second) {
			if space, err := n.space(); err != nil || space != lane.Critical {
				return err
			}
		}
		return nil
	}
	return err
}

func (n *node) space() (lane.Space, error) {
	usage, err := n.FS.GetDiskUsage(n.Data)
	switch reserve := min(reserveBytes, usage.TotalBytes/4); {
	case usage.AvailBytes < reserve/2:
		return lane.Critical, err
	case usage.AvailBytes < reserve:
		return lane.Low, err
	}
	return lane.Roomy, err
}

// watchDisk tells the protocol how full the disk is, and logs the progress of a catch-up.
func (n *node) watchDisk(ctx context.Context) error {
	was, behind := lane.Roomy, true
	for tick := 0; ; tick++ {
		space, err := n.space()
		if err != nil {
			return err
		}
		var current, wanted int
		var lag uint64
		if !n.inbox.run(ctx, func() {
			n.core.SetSpace(space)
			current, wanted = n.core.Progress()
			if current < wanted {
				lag = n.core.Health().Lag
			}
		}) {
			return nil
		}
		if (space == lane.Roomy) != (was == lane.Roomy) {
			n.Log.Warn("free space changed", "takes_new_notes", space == lane.Roomy)
		}
		if current < wanted && tick%4 == 0 {
			n.Log.Info("catching up", "shards_current", current, "shards", wanted, "runs_to_fetch", lag)
		} else if current == wanted && wanted > 0 && behind {
			n.Log.Info("voting", "shards", wanted)
			err = n.removeDamaged()
		}
		was, behind = space, current < wanted || wanted == 0
		if err != nil || !pause.For(ctx, 500*time.Millisecond) {
			return err
		}
	}
}

func (n *node) removeDamaged() error {
	names, err := n.FS.List(n.Data)
	for _, name := range names {
		if strings.HasPrefix(name, damagedPrefix) {
			err = errors.Join(err, n.FS.RemoveAll(filepath.Join(n.Data, name)))
		}
	}
	return err
}

// scrub reads everything back now and then, so that damage is found while the peers still have their copies.
func (n *node) scrub(ctx context.Context) error {
	for wait := cmp.Or(n.ScrubEvery, firstScrub); pause.For(ctx, wait); wait = cmp.Or(n.ScrubEvery, scrubEvery) {
		if err := n.store.Scrub(ctx); err != nil && ctx.Err() == nil {
			return err
		}
	}
	return nil
}
