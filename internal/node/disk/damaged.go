package disk

import (
	"path/filepath"
	"strings"
)

// Damaged returns the paths of the stores that Recover has set aside.
func (d Config) Damaged() (paths []string, err error) {
	names, err := d.FS.List(d.Data)
	for _, name := range names {
		if strings.HasPrefix(name, damagedPrefix) {
			paths = append(paths, filepath.Join(d.Data, name))
		}
	}
	return paths, err
}
