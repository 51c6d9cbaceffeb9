package disk

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"noterelay.example/noterelay/internal/format/wire"
)

// LoopFolder returns the folder of a node's kth loop. Loop 0 has the data folder itself, as a node with one loop does.
func LoopFolder(data string, k int) string {
	if k == 0 {
		return data
	}
	return filepath.Join(data, fmt.Sprint("loop-", k))
}

// Loops counts the loops that have run on a data folder, up to the last whose folder is there.
func (d Config) Loops() int {
	names, _ := d.FS.List(d.Data) // opening the store reports an error
	count := 1
	for k := 1; k < wire.MaxLoops; k++ {
		if slices.Contains(names, filepath.Base(LoopFolder(d.Data, k))) {
			count = k + 1
		}
	}
	return count
}

// checkWhole refuses the folder of a loop in place of its node's. The node would leave the rest of its data behind.
func (d Config) checkWhole() error {
	data := filepath.Clean(d.Data)
	parent := filepath.Dir(data)
	for k := 1; k < wire.MaxLoops; k++ {
		if data != LoopFolder(parent, k) {
			continue
		}
		if _, err := os.Stat(filepath.Join(parent, storeFolder)); err == nil {
			return fmt.Errorf("data (%s) is the folder of one loop of the node in %s: name that folder", data, parent)
		}
	}
	return nil
}
