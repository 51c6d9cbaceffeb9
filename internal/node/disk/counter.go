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
// saved. A disk that is behind it has been restored.
//
// By default it is never synced, so it is good only until the machine stops, and
// its file is named after this boot. A durable one is synced after each round, and
// so also proves the disk after a power cut, with no help from any peer. That costs a
// second fsync before any vote leaves, and it is sound only on a volume that is never
// restored, which the node cannot check. So it is off unless the operator names such
// a folder. Turn it on where operators may lose power together. See journal/reboots.md.
type writeCounter struct {
	file    *os.File
	durable bool
}

// openWriteCounter opens the counter of a data folder.
func openWriteCounter(cfg Config) (*writeCounter, error) {
	boot, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return nil, fmt.Errorf("a node runs on Linux only: %w", err)
	}
	machine := machineFolder()
	data, dataErr := filepath.Abs(cfg.Data)
	folder, folderErr := filepath.Abs(cfg.counterFolder())
	if err := cmp.Or(dataErr, folderErr, makeOwnFolder(machine, 0o700)); err != nil {
		return nil, err
	}
	w := &writeCounter{durable: cfg.DurableCounter != ""}
	path := fileFor(folder, "counter", string(boot)+data)
	if w.durable {
		path, err = fileFor(folder, "durable-counter", data), checkDurableFolder(cfg, folder, data)
	} else {
		err = os.MkdirAll(folder, 0o700)
	}
	if err != nil {
		return nil, err
	}
	if err := becomeLatest(path, fileFor(machine, "latest", string(boot)+cfg.Identity)); err != nil {
		return nil, err
	}
	w.file, err = os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err == nil && w.durable { // or a power cut could undo the last process's last write, or the removal above
		err = errors.Join(w.sync(), syncFolder(folder))
	}
	return w, err
}

func machineFolder() string { return fmt.Sprintf("/dev/shm/noterelay-%d", os.Getuid()) }

func (d Config) counterFolder() string { return cmp.Or(d.DurableCounter, d.Runtime, machineFolder()) }

func fileFor(folder, kind, subject string) string {
	name := sha256.Sum256([]byte(subject))
	return filepath.Join(folder, fmt.Sprintf("%s-%x", kind, name[:12]))
}

// checkDurableFolder catches the plainest mistakes. It makes no folder, since a missing one may be a volume that is not mounted.
func checkDurableFolder(cfg Config, folder, data string) error {
	var folderStat, dataStat syscall.Stat_t
	if err := syscall.Stat(folder, &folderStat); err != nil {
		return fmt.Errorf("durable_counter (%s) must be a folder that exists, on a volume of its own: %w", folder, err)
	}
	if err := syscall.Stat(data, &dataStat); err != nil {
		return err
	}
	if folderStat.Dev == dataStat.Dev {
		cfg.Log.Warn("durable_counter is on the data's file system; never restore that as a whole, or an old disk will vote", "folder", folder)
	}
	return nil
}

func syncFolder(path string) error {
	folder, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(folder.Sync(), folder.Close())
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
	if _, err := w.file.WriteAt(b[:], 0); err != nil {
		return err
	}
	return w.sync()
}

// forget empties the counter, so that it vouches for no disk.
func (w *writeCounter) forget() error { return errors.Join(w.file.Truncate(0), w.sync()) }

func (w *writeCounter) sync() error {
	if !w.durable {
		return nil
	}
	return dataSync(w.file)
}
