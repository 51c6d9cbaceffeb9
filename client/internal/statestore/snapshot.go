package statestore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"noterelay.example/noterelay/internal/pause"
	"noterelay.example/noterelay/internal/pebbleguard"
)

// The folder's owner may replace a file while a snapshot is opened, which looks like damage, and passes.
const (
	snapshotTries = 20
	snapshotPause = 25 * time.Millisecond
)

// OpenSnapshot opens the store in dir for reading, even while another process has it open. It holds
// every write that had returned before the call. A missing folder is an empty store, and is not made.
// If the owner deletes a file that a read needs, that read fails.
func OpenSnapshot(ctx context.Context, dir string) (Store, error) {
	if _, err := os.Stat(dir); errors.Is(err, os.ErrNotExist) {
		return InMemory(), nil
	}
	if _, err := readFormat(dir); err != nil {
		return nil, fmt.Errorf("read the state in %s: %w", dir, err)
	}
	for try := 1; ; try++ {
		s, err := trySnapshot(dir)
		if err == nil {
			return s, nil
		}
		if try == snapshotTries || !pause.For(ctx, snapshotPause) {
			return nil, fmt.Errorf("read the state in %s: %w", dir, err)
		}
	}
}

// trySnapshot fails if the manifest changes meanwhile. The owner drops a log only
// after such a change, so no write can fall between the tables and the logs that were read.
func trySnapshot(dir string) (Store, error) {
	f := &folder{guard: pebbleguard.New(ErrDamaged)}
	options := f.options(unlockedFS{vfs.Default})
	options.ReadOnly = true
	before := manifestSizes(dir)
	err := f.load(dir, options)
	switch {
	case errors.Is(err, pebble.ErrDBDoesNotExist) && !options.ErrorIfNotExists:
		return InMemory(), nil
	case err != nil:
		return nil, err
	case !maps.Equal(before, manifestSizes(dir)):
		return nil, errors.Join(errors.New("it keeps changing"), f.Close())
	}
	return snapshot{f}, nil
}

func manifestSizes(dir string) map[string]int64 {
	sizes := map[string]int64{}
	entries, _ := os.ReadDir(dir) // the opening reports a folder that cannot be read
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil && strings.HasPrefix(entry.Name(), "MANIFEST") {
			sizes[entry.Name()] = info.Size()
		}
	}
	return sizes
}

// A snapshot cannot tell a damaged file from one that the owner has deleted, so it reports no ErrDamaged.
type snapshot struct{ *folder }

func (s snapshot) Get(key string) ([]byte, error) {
	value, err := s.folder.Get(key)
	return value, unsureOfDamage(err)
}

func (s snapshot) GetAll(keys []string) ([][]byte, error) {
	values, err := s.folder.GetAll(keys)
	return values, unsureOfDamage(err)
}

func (s snapshot) Next(from, to string) (string, []byte, error) {
	key, value, err := s.folder.Next(from, to)
	return key, value, unsureOfDamage(err)
}

func (snapshot) Apply([]Edit) error { return pebble.ErrReadOnly }

func (snapshot) Stage([]Edit) (func() error, error) { return nil, pebble.ErrReadOnly }

// ErrChanged is what it reports instead.
var ErrChanged = errors.New("the state folder may have changed while it was read, so try again")

func unsureOfDamage(err error) error {
	if errors.Is(err, ErrDamaged) || errors.Is(err, os.ErrNotExist) {
		return fmt.Errorf("%w: %s", ErrChanged, err.Error())
	}
	return err
}

// unlockedFS takes no lock, so it must not write.
type unlockedFS struct{ vfs.FS }

func (unlockedFS) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }
