package disk

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"syscall"

	"noterelay.example/noterelay/internal/format/wire"
)

// A writeCounter remembers, outside the data folder, the last round that the disk
// saved. It is never synced, so it is good only until the machine stops: its
// file is named after this boot.
type writeCounter struct{ file *os.File }

// openWriteCounter opens the counter of a data folder. The node is named by identity, whatever its folders.
func openWriteCounter(runtime, data, identity string) (*writeCounter, error) {
	boot, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return nil, fmt.Errorf("a node runs on Linux only: %w", err)
	}
	machine := filepath.Join("/dev/shm", fmt.Sprintf("noterelay-%d", os.Getuid()))
	data, dataErr := filepath.Abs(data)
	runtime, runtimeErr := filepath.Abs(cmp.Or(runtime, machine))
	if err := cmp.Or(dataErr, runtimeErr, makeOwnFolder(machine, 0o700)); err != nil {
		return nil, err
	}
	if err := os.MkdirAll(runtime, 0o700); err != nil {
		return nil, err
	}
	named := func(folder, kind, subject string) string {
		name := sha256.Sum256(append(boot, subject...))
		return filepath.Join(folder, fmt.Sprintf("%s-%x", kind, name[:12]))
	}
	counter := named(runtime, "counter", data)
	if err := becomeLatest(counter, named(machine, "latest", identity)); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(counter, os.O_RDWR|os.O_CREATE, 0o600)
	return &writeCounter{file}, err
}

// becomeLatest notes which counter a node uses. If it has used another since this one,
// then this one missed those votes, and would vouch for a disk that missed them too.
func becomeLatest(counter, note string) error {
	latest, err := os.ReadFile(note)
	if err == nil && string(latest) == counter {
		return nil
	} else if err == nil {
		err = os.Remove(counter)
	}
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return os.WriteFile(note, []byte(counter), 0o600)
}

// makeOwnFolder makes a folder where every user may create names. One who got there
// first could forge the counter, or link it to a file for the node to overwrite.
func makeOwnFolder(path string, mode os.FileMode) error {
	if err := os.MkdirAll(path, mode); err != nil {
		return err
	}
	info, err := os.Lstat(path)
	if err == nil && (!info.IsDir() || info.Mode().Perm()&^mode != 0 || int(info.Sys().(*syscall.Stat_t).Uid) != os.Geteuid()) {
		err = fmt.Errorf("%s is not this user's private folder, so it cannot hold the write counter: remove it", path)
	}
	return err
}

// read returns the last stamp, or nil if there is none.
func (w *writeCounter) read() (*wire.DiskStamp, error) {
	var b [16]byte
	if _, err := w.file.ReadAt(b[:], 0); errors.Is(err, io.EOF) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return &wire.DiskStamp{Disk: binary.BigEndian.Uint64(b[:]), Counter: binary.BigEndian.Uint64(b[8:])}, nil
}

func (w *writeCounter) write(s wire.DiskStamp) error {
	var b [16]byte
	binary.BigEndian.PutUint64(b[:], s.Disk)
	binary.BigEndian.PutUint64(b[8:], s.Counter)
	_, err := w.file.WriteAt(b[:], 0)
	return err
}
