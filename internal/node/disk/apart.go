package disk

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"noterelay.example/noterelay/internal/format/wire"
)

// Check returns a setting with which no disk can be opened, and why.
func (d Config) Check() (setting string, err error) {
	for _, folder := range [][2]string{{"data", d.Data}, {d.counterSetting(), d.counterFolder()}} {
		if info, err := os.Stat(folder[1]); err == nil && !info.IsDir() || errors.Is(err, syscall.ENOTDIR) {
			return folder[0], fmt.Errorf("%s (%s) must be a folder, and a file is in its way", folder[0], folder[1])
		}
	}
	if err := d.checkWhole(); err != nil {
		return "data", err
	}
	return d.counterSetting(), checkCounterApart(d)
}

func (d Config) counterSetting() string {
	if d.DurableCounter != "" {
		return "durable_counter"
	}
	return "runtime"
}

// checkCounterApart refuses a write counter inside the data folder. A restore would take
// both back together, and the node would vote on a disk that lacks what it has signed for.
func checkCounterApart(cfg Config) error {
	data, dataErr := filepath.Abs(cfg.Data)
	folder, folderErr := filepath.Abs(cfg.counterFolder())
	if err := cmp.Or(dataErr, folderErr); err != nil {
		return err
	}
	if isWithin(folder, data) || isWithin(followLinks(folder), followLinks(data)) {
		return fmt.Errorf("%s (%s) is inside the data folder, so a restore would take the write counter back too: "+
			"name a folder that no backup holds", cfg.counterSetting(), folder)
	}
	return nil
}

// SameVolume reports whether two folders lie on one file system, or will once they are made.
func SameVolume(a, b string) bool { return deviceOf(a) == deviceOf(b) }

func deviceOf(folder string) uint64 {
	path, _ := filepath.Abs(folder)
	path = followLinks(path)
	var stat syscall.Stat_t
	for syscall.Stat(path, &stat) != nil && path != filepath.Dir(path) {
		path = filepath.Dir(path)
	}
	return stat.Dev
}

// isWithin reports whether an absolute path is a folder or lies below it, even if that is mounted in two places.
func isWithin(path, folder string) bool {
	folderInfo, _ := os.Stat(folder) // one that is missing is the same as no other
	for {
		info, _ := os.Stat(path)
		if path == folder || os.SameFile(info, folderInfo) {
			return true
		}
		parent := filepath.Dir(path)
		if parent == path {
			return false
		}
		path = parent
	}
}

// followLinks returns where an absolute path will lead, once its missing folders are made.
func followLinks(path string) string {
	resolved, err := filepath.EvalSymlinks(path)
	if !errors.Is(err, fs.ErrNotExist) {
		return cmp.Or(resolved, path) // any other error comes again when the path is used
	}
	parent := followLinks(filepath.Dir(path))
	target, err := os.Readlink(path)
	switch {
	case err != nil:
		return filepath.Join(parent, filepath.Base(path))
	case filepath.IsAbs(target):
		return followLinks(target)
	}
	return followLinks(parent + "/" + target)
}

// InStore reports whether an absolute path is a store's folder or a later loop's, or lies below one.
func (d Config) InStore(path string) bool {
	for k := 1; k < wire.MaxLoops; k++ {
		if isWithin(followLinks(path), followLinks(LoopFolder(d.Data, k))) {
			return true
		}
	}
	return isWithin(followLinks(path), followLinks(filepath.Join(d.Data, storeFolder)))
}

// InData is InStore for the whole data folder.
func (d Config) InData(path string) bool { return isWithin(followLinks(path), followLinks(d.Data)) }
