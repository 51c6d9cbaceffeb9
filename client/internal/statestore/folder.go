package statestore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/gofrs/flock"

	"noterelay.example/noterelay/internal/files"
	"noterelay.example/noterelay/internal/pebbleguard"
)

// closePatience is how long Close waits for a Pebble that has failed, and may never return.
const closePatience = 2 * time.Second

type folder struct {
	guard  *pebbleguard.Guard
	hurry  func()       // ends any wait for an open file; nil in a snapshot
	mu     sync.RWMutex // Pebble panics on use after Close
	closed bool
	busy   sync.WaitGroup // the opening and the writes, which may outlast their callers
	db     *pebble.DB
	lock   *flock.Flock // nil in a snapshot

	dir    string
	fs     vfs.FS
	staged atomic.Uint64 // tables so far

	ingesting sync.Mutex // one staged table at a time
	writing   sync.Mutex // keeps the counts in order
	count     uint64
	tally     tally
	countFile *os.File // nil in a snapshot
}

// Open opens or creates the store in dir. It waits for the folder's lock until ctx ends.
// After a write has failed, so does every call, until the store is opened again.
func Open(ctx context.Context, dir string) (Store, error) { return open(ctx, dir, vfs.Default) }

func open(ctx context.Context, dir string, fs vfs.FS) (Store, error) {
	if err := files.MakeFolder(dir); err != nil {
		return nil, fmt.Errorf("make the state folder: %w", err)
	}
	f := &folder{guard: pebbleguard.New(ErrDamaged), lock: flock.New(filepath.Join(dir, "OWNER"))}
	locked, err := f.lock.TryLock() // even if making the folder used up the time: a free folder is not "in use"
	if err == nil && !locked {
		_, err = f.lock.TryLockContext(ctx, 5*time.Millisecond)
	}
	if errors.Is(err, context.DeadlineExceeded) {
		return nil, fmt.Errorf("%w: %s", ErrLocked, dir)
	} else if err != nil {
		return nil, err
	}
	if err := fence(dir); err != nil {
		return nil, errors.Join(fmt.Errorf("open the state in %s: %w", dir, err), f.lock.Unlock())
	}
	err = os.RemoveAll(filepath.Join(dir, stagedFolder))
	if err == nil {
		f.countFile, err = os.OpenFile(filepath.Join(dir, countFile), os.O_WRONLY|os.O_CREATE, 0o600)
	}
	if err != nil {
		return nil, errors.Join(err, f.lock.Unlock())
	}
	var patience context.Context
	patience, f.hurry = context.WithCancel(context.Background())
	f.dir, f.fs = dir, guardedFS{patientFS{fs, patience}, f.guard}
	if err := f.load(dir, f.options(f.fs)); err != nil {
		return nil, fmt.Errorf("open the state in %s: %w", dir, err)
	}
	return f, nil
}

func (f *folder) options(fs vfs.FS) *pebble.Options {
	options := &pebble.Options{FS: fencedFS{fs}, Logger: f.guard, EventListener: f.guard.Listener(),
		Merger: adder, FormatMajorVersion: pebble.FormatValueSeparation, MemTableStopWritesThreshold: 4, L0StopWritesThreshold: 100}
	options.CacheSize = 64 << 20 // filled only as needed; the memtables count against it, and would take all of the default
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	return options
}

// load opens the database, and checks that it has lost nothing. If it fails, it closes the folder.
func (f *folder) load(dir string, options *pebble.Options) error {
	err := f.guarded(func() error {
		durable, err := readCountFile(dir)
		if err != nil {
			return err
		}
		options.ErrorIfNotExists = durable > 0 // a new database would delete the old one's tables
		f.db, err = f.guard.Open(dir, options)
		if err != nil {
			return err
		}
		return cmp.Or(f.checkCount(durable), f.checkTally())
	})
	if err != nil {
		_ = f.Close() // it would only repeat err
	}
	return err
}

func (f *folder) use(do func(*pebble.DB) error) error {
	f.mu.RLock()
	defer f.mu.RUnlock()
	if f.closed {
		return os.ErrClosed
	}
	if err := f.guard.Err(); err != nil {
		return err // Pebble would show what the failed write did not make durable
	}
	return f.guard.Classify(do(f.db))
}

func (f *folder) OnFailure(then func(error)) { f.guard.OnFailure(then) }

func (f *folder) Get(key string) (value []byte, err error) {
	err = f.use(func(db *pebble.DB) error {
		value, err = get(db, key)
		return err
	})
	return value, err
}

func get(db *pebble.DB, key string) ([]byte, error) {
	lent, closer, err := db.Get([]byte(key))
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	value := bytes.Clone(lent)
	return value, closer.Close()
}

// GetAll uses one iterator, which opens each table once and keeps its place in it.
func (f *folder) GetAll(keys []string) ([][]byte, error) {
	values := make([][]byte, len(keys))
	err := f.use(func(db *pebble.DB) error {
		it, err := db.NewIter(nil)
		if err != nil {
			return err
		}
		for i := 0; i < len(keys) && it.Error() == nil; i++ {
			if it.SeekPrefixGE([]byte(keys[i])) { // the prefix is the whole key
				values[i] = bytes.Clone(it.Value())
			}
		}
		return it.Close()
	})
	return values, err
}

func (f *folder) Next(from, to string) (key string, value []byte, err error) {
	err = f.use(func(db *pebble.DB) error {
		it, err := db.NewIter(&pebble.IterOptions{LowerBound: []byte(from), UpperBound: []byte(to)})
		if err != nil {
			return err
		}
		if it.First() {
			key, value = string(it.Key()), bytes.Clone(it.Value())
		}
		return it.Close()
	})
	return key, value, err
}

func (f *folder) Apply(edits []Edit) error {
	return f.use(func(db *pebble.DB) error {
		return f.guarded(func() error {
			batch := db.NewBatch()
			count, err := f.begin(batch, edits)
			if err == nil {
				err = batch.SyncWait() // outside the lock, so that concurrent writes share a sync
			}
			err = errors.Join(err, batch.Close())
			if err := f.guard.Fail(err); err != nil { // a failure of the log reaches only the guard
				return err
			}
			_, _ = f.countFile.WriteAt(count, 0) // the file may lag
			return nil
		})
	})
}

// begin gives a write its count and its place in the log.
func (f *folder) begin(batch *pebble.Batch, edits []Edit) (count []byte, err error) {
	f.writing.Lock()
	defer f.writing.Unlock()
	f.count++
	count = encodeCount(f.count)
	if err := fill(batch, append(slices.Clip(edits), Edit{Key: countKey, Value: count})); err != nil {
		return nil, err
	}
	if err := f.tally.add(batch); err != nil {
		return nil, err
	}
	return count, f.db.ApplyNoSyncWait(batch, pebble.Sync)
}

// guarded makes a call that writes, and stops waiting for it at the first failure.
func (f *folder) guarded(call func() error) error {
	f.busy.Add(1)
	return f.guard.Run(f.guard.Failed(), func() error {
		defer f.busy.Done()
		return call()
	})
}

func fill(batch *pebble.Batch, edits []Edit) (err error) {
	for _, e := range edits {
		switch {
		case e.Value != nil:
			err = batch.Set([]byte(e.Key), e.Value, nil)
		case e.Until == "":
			err = batch.Delete([]byte(e.Key), nil)
		default:
			err = batch.DeleteRange([]byte(e.Key), []byte(e.Until), nil)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// Close keeps the folder locked for as long as Pebble may still write to it.
func (f *folder) Close() error {
	if f.hurry != nil {
		defer time.AfterFunc(closePatience, f.hurry).Stop()
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.closed {
		return nil
	}
	f.closed = true
	giveUp, closed := make(chan struct{}), make(chan struct{})
	defer close(closed)
	go func() {
		select {
		case <-closed:
		case <-f.guard.Failed():
			time.AfterFunc(closePatience, func() { close(giveUp) })
		}
	}()
	return f.guard.Run(giveUp, func() (err error) {
		f.busy.Wait()
		if f.db != nil {
			err = f.db.Close()
		}
		if f.lock != nil {
			err = errors.Join(err, f.countFile.Close(), f.lock.Unlock())
		}
		return err
	})
}
