package statestore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
)

// Pebble takes damage near the end of its log or manifest for a write that a crash
// tore, and drops it without a word. So each write also stores how many there have
// been, and once it is durable that count is copied to a file of its own. A database
// that has fewer writes than the file has lost some. The file is never synced, since
// it may lag: one that is behind, missing or unreadable only proves less.
const (
	countKey  = "\x00writes"
	countFile = "WRITES"
)

func encodeCount(count uint64) []byte {
	b := binary.BigEndian.AppendUint64(nil, count)
	return binary.BigEndian.AppendUint32(b, crc32.ChecksumIEEE(b))
}

// decodeCount returns 0 for anything that encodeCount did not write.
func decodeCount(b []byte) uint64 {
	if len(b) != 12 || binary.BigEndian.Uint32(b[8:]) != crc32.ChecksumIEEE(b[:8]) {
		return 0
	}
	return binary.BigEndian.Uint64(b)
}

// readCountFile returns how many writes to dir are known to have been durable.
func readCountFile(dir string) (uint64, error) {
	b, err := os.ReadFile(filepath.Join(dir, countFile))
	if errors.Is(err, os.ErrNotExist) {
		return 0, nil
	}
	return decodeCount(b), err
}

// checkCount reads the database's count, which must have reached durable.
func (f *folder) checkCount(durable uint64) error {
	stored, err := get(f.db, countKey)
	f.count = decodeCount(stored)
	if err == nil && f.count < durable {
		return fmt.Errorf("%w: it has lost the last %d of its %d writes", ErrDamaged, durable-f.count, durable)
	}
	return err
}
