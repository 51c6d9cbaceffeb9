package store

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	formatFile    = "FORMAT"
	formatPattern = "noterelay store %d\n"
	checkPattern  = "checksum %08x\n" // of the first line, so that a flipped bit cannot pass for another version

	// FormatVersion is what this program writes. Each version only adds to the one before.
	// The number keeps an older program from a store that it would misread.
	FormatVersion = 7
)

// readFormat reports whether dir holds a store. It refuses one of a later version, and raises an earlier one.
func readFormat(fs vfs.FS, dir string) (exists bool, err error) {
	f, err := fs.Open(fs.PathJoin(dir, formatFile))
	if errors.Is(err, os.ErrNotExist) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	text, err := io.ReadAll(io.LimitReader(f, 64))
	if err := errors.Join(err, f.Close()); err != nil {
		return false, err
	}
	var version int
	_, err = fmt.Sscanf(string(text), formatPattern, &version)
	bare := string(text) == fmt.Sprintf(formatPattern, version) // as earlier releases wrote it
	if err != nil || !bare && !strings.HasPrefix(string(text), formatText(version)) {
		return false, damaged("%s holds %q", formatFile, text)
	}
	if version < 1 || version > FormatVersion {
		return false, fmt.Errorf("the store has format %d, but this program reads only formats 1 to %d", version, FormatVersion)
	}
	if version < FormatVersion || bare {
		return true, writeFormat(fs, dir)
	}
	return true, nil
}

func formatText(version int) string {
	line := fmt.Sprintf(formatPattern, version)
	return line + fmt.Sprintf(checkPattern, crc32.Checksum([]byte(line), castagnoli))
}

// writeFormat is the last step of creating a store: from then on, missing files are damage.
func writeFormat(fs vfs.FS, dir string) error {
	path := fs.PathJoin(dir, formatFile)
	f, err := fs.Create(path+".new", vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = io.WriteString(f, formatText(FormatVersion))
	if err := errors.Join(err, f.Sync(), f.Close()); err != nil {
		return err
	}
	if err := fs.Rename(path+".new", path); err != nil {
		return err
	}
	return syncDir(fs, dir)
}

func syncDir(fs vfs.FS, dir string) error {
	d, err := fs.OpenDir(dir)
	if err != nil {
		return err
	}
	return errors.Join(d.Sync(), d.Close())
}

// makeDir creates dir and its missing parents, durably.
func makeDir(fs vfs.FS, dir string) error {
	if _, err := fs.Stat(dir); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	parent := fs.PathDir(dir)
	if parent != dir {
		if err := makeDir(fs, parent); err != nil {
			return err
		}
	}
	if err := fs.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	return syncDir(fs, parent)
}
