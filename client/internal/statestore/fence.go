package statestore

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"noterelay.example/noterelay/internal/files"
)

// folderFormat rises whenever a release stores something that the one before would misread.
const folderFormat = 3

// formatFile holds the folder's format. The releases of format 1 look for no such file, but Pebble opens no folder with a
// marker that it cannot parse. They call that damage and quote the name, so the name is the message.
const formatFile = "marker.NOT-DAMAGED-but-used-by-a-newer-noterelay-so-upgrade-this-program"

// ErrNewer reports a folder that a later release has used.
var ErrNewer = errors.New("a newer release of noterelay has used this state folder")

// readFormat returns a folder's format, unless that is too new.
func readFormat(dir string) (int, error) {
	text, err := files.ReadSummed(filepath.Join(dir, formatFile))
	if errors.Is(err, os.ErrNotExist) {
		return 1, nil
	} else if _, fromSystem := errors.AsType[*os.PathError](err); fromSystem {
		return 0, err
	}
	format, err := strconv.Atoi(string(text)) // which is empty if its checksum is wrong
	switch {
	case err != nil:
		return 0, fmt.Errorf("%w: the file with its format is garbled", ErrDamaged)
	case format > folderFormat:
		return 0, fmt.Errorf("%w: it has format %d, and this program reads up to %d. Upgrade this program", ErrNewer, format, folderFormat)
	}
	return format, nil
}

// fence shuts earlier releases out of a folder, before anything is written to it.
func fence(dir string) error {
	if format, err := readFormat(dir); err != nil || format == folderFormat {
		return err
	}
	return files.ReplaceSummed(filepath.Join(dir, formatFile), fmt.Append(nil, folderFormat), 0o600)
}

// fencedFS hides the format's file from Pebble, with any temporary copy that a crash has left.
type fencedFS struct{ vfs.FS }

func (fs fencedFS) List(dir string) ([]string, error) {
	names, err := fs.FS.List(dir)
	return slices.DeleteFunc(names, func(name string) bool { return strings.Contains(name, formatFile) }), err
}
