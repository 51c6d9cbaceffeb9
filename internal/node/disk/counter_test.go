package disk

import (
	"os"
	"path/filepath"
	"testing"
)

func TestTheCountersDefaultFolderMustBePrivate(t *testing.T) {
	for name, c := range map[string]struct {
		prepare func(path string) error
		usable  bool
	}{
		"new":            {func(string) error { return nil }, true},
		"left by a node": {func(path string) error { return makeOwnFolder(path, 0o700) }, true},
		"a link":         {func(path string) error { return os.Symlink(filepath.Dir(path), path) }, false},
		"open to all":    {func(path string) error { _ = os.Mkdir(path, 0o700); return os.Chmod(path, 0o777) }, false},
		"another user's": {func(path string) error { _ = os.Mkdir(path, 0o700); return os.Chown(path, os.Geteuid()+1, -1) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			path := filepath.Join(t.TempDir(), "runtime")
			if err := c.prepare(path); os.IsPermission(err) {
				t.Skip("only root can give a folder away")
			} else if err != nil {
				t.Fatal(err)
			}
			if err := makeOwnFolder(path, 0o700); (err == nil) != c.usable {
				t.Errorf("got %v, want usable: %v", err, c.usable)
			}
		})
	}
}
