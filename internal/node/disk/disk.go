// Package disk is a node's data folder: its store, the write counter that reveals
// a restored copy, free space, and what to do about damage.
package disk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/pause"
	"noterelay.example/noterelay/internal/protocol/kv"
	"noterelay.example/noterelay/internal/store"
)

const (
	storeFolder = "store"

	firstScrub = time.Minute
	scrubEvery = 6 * time.Hour
)

// Config says where a node's data is.
type Config struct {
	FS       vfs.FS
	Data     string
	Runtime  string // the folder of the write counter; the machine's by default
	Node     string // names the node in its network, for good
	Identity string // tells it from the same node of a copied network, whatever their folders
	Budget   store.Budget
	Log      *slog.Logger
	Added    bool // it is a further loop's, and the node has no such folder yet

	DurableCounter string // a folder that takes the place of Runtime, and outlasts a power cut

	ScrubEvery time.Duration // for tests
}

// A Disk is an open data folder.
type Disk struct {
	Config
	Store   *store.Store
	counter *writeCounter
	watch   *watch
	saved   sync.Once
}

// Open opens the folder, and creates it if it is missing.
func Open(cfg Config) (*Disk, error) {
	if err := checkCounterApart(cfg); err != nil {
		return nil, err
	}
	// The counter is opened once the store is locked, or sooner if an fsync fails on the way there.
	var early atomic.Bool
	openCounter := sync.OnceValues(func() (*writeCounter, error) { return openWriteCounter(cfg) })
	spoil := func() error {
		early.Store(true)
		counter, err := openCounter()
		if err != nil {
			return err
		}
		return counter.spoil()
	}
	w := &watch{syncFailed: spoil, wroteMuch: pause.NewSignal()}
	s, err := store.OpenFS(watchedFS{cfg.FS, w}, filepath.Join(cfg.Data, storeFolder), cfg.Budget)
	if err != nil && !early.Load() {
		return nil, err
	}
	counter, counterErr := openCounter()
	switch {
	case err != nil && counterErr != nil:
		return nil, err
	case err != nil:
		return nil, errors.Join(err, counter.close())
	case counterErr != nil:
		return nil, errors.Join(counterErr, s.Close())
	}
	return &Disk{Config: cfg, Store: s, counter: counter, watch: w}, nil
}

// LastStamp returns the stamp of the last round that this machine saved, or nil if the write counter is gone.
func (d *Disk) LastStamp() (*wire.DiskStamp, error) { return d.counter.read() }

// Rebooted reports whether that stamp is from an earlier boot, so that it may have been restored with the data.
func (d *Disk) Rebooted() bool { return d.counter.rebooted() }

// Close closes the folder. It takes the error that stopped the node, if one did.
func (d *Disk) Close(cause error) error {
	return errors.Join(d.spoilIfFailing(cause), d.Store.Close(), d.counter.close())
}

// Save makes a round durable, and then advances the write counter.
func (d *Disk) Save(round store.Round, stamp wire.DiskStamp) error {
	if err := round.Sync(); err != nil {
		return errors.Join(fmt.Errorf("the disk failed: %w", err), d.spoilIfFailing(err))
	}
	d.saved.Do(d.counter.noteBoot)
	return d.counter.write(stamp)
}

// spoilIfFailing treats an I/O error like a failed fsync. A write that merely found no room leaves the disk as a crash does.
func (d *Disk) spoilIfFailing(cause error) error {
	if errors.Is(cause, syscall.EIO) {
		return d.counter.spoil()
	}
	return nil
}

// Guard turns the panic of a disk that cannot be read into an error.
func Guard(run func() error) (err error) {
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

// Recover deals with the error that ended a start of the node. It returns nil if the node can start again.
func (d Config) Recover(ctx context.Context, err error) error {
	switch {
	case errors.Is(err, kv.ErrInconsistent):
		// A bug would strike every operator alike, and they must not all give up their data.
		return fmt.Errorf("%w; the checksums hold, so this may be a bug: %s is left as it is, see the runbook", err, d.Data)
	case errors.Is(err, store.ErrDamaged), d.hasBadBlock(err):
		return d.setAside(err)
	case store.OutOfRoom(err):
		d.Log.Error("the disk is full; waiting for room", "error", err)
		return d.awaitRoom(ctx)
	}
	return err
}

// Scrub reads everything back now and then, so that damage is found while the peers still have their copies.
func (d *Disk) Scrub(ctx context.Context) error {
	for wait := cmp.Or(d.ScrubEvery, firstScrub); pause.For(ctx, wait); wait = cmp.Or(d.ScrubEvery, scrubEvery) {
		if err := d.Store.Scrub(ctx); err != nil && ctx.Err() == nil {
			return err
		}
	}
	return nil
}
