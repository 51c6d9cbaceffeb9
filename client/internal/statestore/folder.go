package statestore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/gofrs/flock"
)

// closePatience is how long Close waits for a Pebble that has failed, and may never return.
const closePatience = 2 * time.Second

type folder struct {
	*fuse
	mu     sync.RWMutex // Pebble panics on use after Close
	closed bool
	busy   sync.WaitGroup // the opening and the writes, which may outlast their callers
	db     *pebble.DB
	lock   *flock.Flock
}

// Open opens or creates the store in dir. It waits for the folder's lock until ctx ends.
// After a write has failed, so does every call, until the store is opened again.
func Open(ctx context.Context, dir string) (Store, error) { return open(ctx, dir, vfs.Default) }

func open(ctx context.Context, dir string, fs vfs.FS) (Store, error) {
	if err := makeFolder(dir); err != nil {
		return nil, fmt.Errorf("make the state folder: %w", err)
	}
	f := &folder{fuse: newFuse(), lock: flock.New(filepath.Join(dir, "OWNER"))}
	if _, err := f.lock.TryLockContext(ctx, 5*time.Millisecond); errors.Is(err, context.DeadlineExceeded) {
		return nil, fmt.Errorf("%w: %s", ErrLocked, dir)
	} else if err != nil {
		return nil, err
	}
	options := &pebble.Options{FS: fusedFS{fs, f.fuse}, Logger: f.fuse, EventListener: f.listener(),
		FormatMajorVersion: pebble.FormatValueSeparation, MemTableStopWritesThreshold: 4, L0StopWritesThreshold: 100}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	if err := f.write(func() (err error) {
		f.db, err = pebble.Open(dir, options)
		return err
	}); err != nil {
		_ = f.Close() // it would only repeat err
		return nil, fmt.Errorf("open the state in %s: %w", dir, err)
	}
	return f, nil
}

// makeFolder is os.MkdirAll that survives a power cut.
func makeFolder(dir string) error {
	parent := filepath.Dir(dir)
	if _, err := os.Stat(dir); !errors.Is(err, os.ErrNotExist) || parent == dir {
		return err
	}
	if err := makeFolder(parent); err != nil {
		return err
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	f, err := os.Open(parent)
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}

func (f *folder) use(do func(*pebble.DB) error) error {
	f.mu.RLock()
	defer f.mu.RUnlock()
	if f.closed {
		return os.ErrClosed
	}
	if err := f.err(); err != nil {
		return err // Pebble would show what the failed write did not make durable
	}
	return do(f.db)
}

func (f *folder) Get(key string) (value []byte, err error) {
	err = f.use(func(db *pebble.DB) error {
		lent, closer, err := db.Get([]byte(key))
		if err != nil {
			return err
		}
		value = bytes.Clone(lent)
		return closer.Close()
	})
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	}
	return value, err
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
		return f.write(func() error { return commit(db.NewBatch(), edits) })
	})
}

func (f *folder) write(do func() error) error {
	f.busy.Add(1)
	return f.guard(0, func() error {
		defer f.busy.Done()
		return do()
	})
}

func commit(batch *pebble.Batch, edits []Edit) (err error) {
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
			return errors.Join(err, batch.Close())
		}
	}
	return errors.Join(batch.Commit(pebble.Sync), batch.Close())
}

// Close keeps the folder locked for as long as Pebble may still write to it.
func (f *folder) Close() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.closed {
		return nil
	}
	f.closed = true
	return f.guard(closePatience, func() (err error) {
		f.busy.Wait()
		if f.db != nil {
			err = f.db.Close()
		}
		return errors.Join(err, f.lock.Unlock())
	})
}
