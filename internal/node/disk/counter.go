package disk

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"

	"noterelay.example/noterelay/internal/format/wire"
)

// A writeCounter remembers, outside the data folder, the last round that the disk
// saved. A disk that is behind it has been restored.
//
// By default it is never synced, so it is good only until the machine stops, and
// its file is named after this boot. A durable one is synced after each round, and
// so also vouches for the disk after a power cut, if too few peers can. That costs a
// second fsync before any vote leaves, and it is sound only on a volume that is never
// restored, which the node cannot check. So it is off unless the operator names such
// a folder. Turn it on where operators may lose power together. See journal/reboots.md.
//
// It belongs to one node, which its name and its checksum both say. Containers may share the folder and the data's path.
// A durable one's checksum also names its file, so a copy vouches for nothing. An image of its volume still does.
type writeCounter struct {
	file    *os.File
	owner   string
	durable bool
	birth   []byte // of a durable one: what tells its file from a copy, if the file system says
	witness string // of a durable one: a file that exists once this boot has saved a round

	mu      sync.Mutex
	spoiled bool
}

const stampSize = 16 // the checksum follows

// openWriteCounter opens and locks the counter of a data folder.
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
	w := &writeCounter{owner: cfg.Node, durable: cfg.DurableCounter != ""}
	kind, subject := "counter", string(boot)+data
	if w.durable {
		kind, subject, err = "durable-counter", data, checkDurableFolder(cfg, folder, data)
		w.witness = fileFor(cmp.Or(cfg.Runtime, machine), "booted", w.owner+string(boot)+data)
	} else {
		err = os.MkdirAll(folder, 0o700)
	}
	if err != nil {
		return nil, err
	}
	w.file, err = os.OpenFile(fileFor(folder, kind, w.owner+subject), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(w.file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return nil, errors.Join(fmt.Errorf("lock the write counter %s (does this node run twice?): %w", w.file.Name(), err), w.file.Close())
	}
	if w.durable {
		w.birth = birthOf(w.file)
	}
	err = w.becomeLatest(fileFor(machine, "latest", string(boot)+cfg.Identity), fileFor(folder, kind, subject))
	if err == nil && w.durable {
		err = syncFolder(folder)
	}
	if err != nil {
		return nil, errors.Join(err, w.close())
	}
	return w, nil
}

// birthOf returns when a file was made, which no tool can copy. Its inode's number may change at a mount, or recur.
func birthOf(file *os.File) []byte {
	var info unix.Statx_t
	err := unix.Statx(int(file.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_BTIME, &info)
	if err != nil || info.Mask&unix.STATX_BTIME == 0 {
		return nil
	}
	return fmt.Appendf(nil, "%d.%d", info.Btime.Sec, info.Btime.Nsec)
}

// rebooted reports whether a durable counter was last advanced before this boot.
func (w *writeCounter) rebooted() bool {
	_, err := os.Stat(w.witness)
	return w.durable && err != nil
}

// noteBoot must wait for a start's first round, which saves what that made of a reboot.
// If it fails, the next start only asks the peers again.
func (w *writeCounter) noteBoot() {
	if w.durable && os.MkdirAll(filepath.Dir(w.witness), 0o700) == nil {
		_ = os.WriteFile(w.witness, nil, 0o600)
	}
}

// close unlocks first, since a child that another goroutine is starting shares the file for a moment.
func (w *writeCounter) close() error {
	return errors.Join(syscall.Flock(int(w.file.Fd()), syscall.LOCK_UN), w.file.Close())
}

func machineFolder() string { return fmt.Sprintf("/dev/shm/noterelay-%d", os.Getuid()) }

func (d Config) counterFolder() string { return cmp.Or(d.DurableCounter, d.Runtime, machineFolder()) }

func fileFor(folder, kind, subject string) string {
	name := sha256.Sum256([]byte(subject))
	return filepath.Join(folder, fmt.Sprintf("%s-%x", kind, name[:12]))
}

// checkDurableFolder catches the plainest mistakes. It makes no folder, since a missing one may be a volume that is not mounted.
func checkDurableFolder(cfg Config, folder, data string) error {
	if _, err := os.Stat(folder); err != nil {
		return fmt.Errorf("durable_counter (%s) must be a folder that exists, on a volume of its own: %w", folder, err)
	}
	if SameVolume(folder, data) { // only a new node is refused, since one that runs must start again
		cfg.Log.Warn("durable_counter is on the data's file system; never restore that as a whole, or an old disk will vote", "folder", folder)
	}
	return nil
}

// CounterOutlastsPower reports a durable counter, unless its folder is only in memory.
func (d Config) CounterOutlastsPower() bool {
	var volume unix.Statfs_t
	return d.DurableCounter != "" && unix.Statfs(d.DurableCounter, &volume) == nil && volume.Type != unix.TMPFS_MAGIC && uint32(volume.Type) != unix.RAMFS_MAGIC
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
//
// The exception is the bare counter of an earlier release, which has no owner and no checksum. This one takes its place.
func (w *writeCounter) becomeLatest(note, bare string) error {
	noted, err := os.ReadFile(note)
	latest := string(noted)
	if errors.Is(err, os.ErrNotExist) {
		latest = w.file.Name()
		if _, err := os.Stat(bare); err == nil {
			latest = bare
		}
	} else if err != nil {
		return err
	}
	var stamp *wire.DiskStamp
	err = nil
	switch latest {
	case w.file.Name():
		stamp, err = w.read()
	case bare:
		stamp, err = readBareCounter(bare)
	}
	switch {
	case err != nil:
	case stamp == nil:
		err = w.forget()
	default:
		err = w.write(*stamp) // even if it is there, since the last process's last sync may have failed
	}
	if err == nil {
		err = os.WriteFile(note, []byte(w.file.Name()), 0o600)
	}
	if err == nil {
		err = os.RemoveAll(bare)
	}
	return err
}

func readBareCounter(path string) (*wire.DiskStamp, error) {
	b, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	if len(b) != stampSize || decodeStamp(b).Disk == 0 || decodeStamp(b).Counter == 0 {
		return nil, nil
	}
	return decodeStamp(b), nil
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

func (w *writeCounter) encode(s wire.DiskStamp, birth []byte) []byte {
	b := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, s.Disk), s.Counter)
	return binary.BigEndian.AppendUint32(b, crc32.ChecksumIEEE(slices.Concat([]byte(w.owner), b, birth)))
}

func decodeStamp(b []byte) *wire.DiskStamp {
	return &wire.DiskStamp{Disk: binary.BigEndian.Uint64(b), Counter: binary.BigEndian.Uint64(b[8:])}
}

// read returns the last stamp, or nil if there is none, or it is damaged, a copy or another node's.
func (w *writeCounter) read() (*wire.DiskStamp, error) {
	b := make([]byte, stampSize+crc32.Size)
	if _, err := w.file.ReadAt(b, 0); errors.Is(err, io.EOF) || errors.Is(err, syscall.EIO) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	stamp := decodeStamp(b)
	if bytes.Equal(b, w.encode(*stamp, w.birth)) || bytes.Equal(b, w.encode(*stamp, nil)) { // as earlier releases wrote
		return stamp, nil
	}
	return nil, nil
}

func (w *writeCounter) write(s wire.DiskStamp) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.spoiled {
		return errors.New("the disk failed: an fsync did")
	}
	if _, err := w.file.WriteAt(w.encode(s, w.birth), 0); err != nil {
		return err
	}
	return w.sync()
}

// spoil empties the counter for the rest of this start, since the disk may lack what its cache holds.
func (w *writeCounter) spoil() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.spoiled = true
	return w.forget()
}

// forget empties the counter, so that it vouches for no disk.
func (w *writeCounter) forget() error { return errors.Join(w.file.Truncate(0), w.sync()) }

func (w *writeCounter) sync() error {
	if !w.durable {
		return nil
	}
	return dataSync(w.file)
}
