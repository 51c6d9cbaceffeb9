package archive

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"noterelay.example/noterelay/internal/files"
)

// reserve is the room that a pack must leave, or a sixteenth of a small volume. The store may be on the same one, and needs that to free notes.
const reserve = 512 << 20

// A folder is a pack.Bucket of plain files.
type folder string

func (f folder) path(name string) string { return filepath.Join(string(f), name) }

func (f folder) Create(name string, data []byte) error {
	path := f.path(name)
	if _, err := os.Stat(path); err == nil {
		return fs.ErrExist
	}
	if err := files.MakeFolder(filepath.Dir(path)); err != nil {
		return err
	}
	if usage, err := vfs.Default.GetDiskUsage(string(f)); err == nil && usage.AvailBytes < uint64(len(data))+min(reserve, usage.TotalBytes/16) {
		return fmt.Errorf("the volume of %s is full", f)
	}
	return files.Replace(path, data, 0o600) // a crash in files.Create could leave an empty file
}

func (f folder) Read(name string, offset, size uint64) ([]byte, error) {
	file, err := os.Open(f.path(name))
	if err != nil {
		return nil, err
	}
	data := make([]byte, size)
	n, err := file.ReadAt(data, int64(offset))
	if errors.Is(err, io.EOF) || errors.Is(err, syscall.EIO) { // a bad sector is damage like any other, and is mended
		err = nil
	}
	return data[:n], errors.Join(err, file.Close())
}

func (f folder) List(dir string) (map[string]uint64, error) {
	entries, err := os.ReadDir(f.path(dir))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	sizes := map[string]uint64{}
	for _, entry := range entries {
		info, err := entry.Info()
		if err == nil {
			sizes[dir+"/"+entry.Name()] = uint64(info.Size())
		} else if !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	return sizes, nil
}
