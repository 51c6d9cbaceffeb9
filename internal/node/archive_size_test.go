package node_test

import (
	"io/fs"
	"path/filepath"
	"testing"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/node"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestAPackThatSeveralLoopsListCountsOnce(t *testing.T) {
	r := newRig(t, oneEach, alone, shortWindow, loopsBy(1, 1, 1, 1, 1))
	for shard := range format.Shard(r.Network.Shards) {
		(&oldChain{rig: r, key: r.keyIn(shard)}).grow(2)
	}
	m := r.first(0)
	r.await("the node archives", func() bool { return m.view().Operators[0].ArchiveBytes > 0 })
	m.Stop()
	m.Loops = 3
	m.Start()
	m.awaitLoops(3)
	r.await("the figure is the size of the packs", func() bool {
		var size uint64
		archive := filepath.Join(m.Data, node.ArchiveFolder)
		r.ok(filepath.WalkDir(archive, func(path string, e fs.DirEntry, err error) error {
			if filepath.Ext(path) == ".pack" {
				size += uint64(try.Value(e.Info()).Size())
			}
			return err
		}))
		own := m.view().Operators[0]
		return own.Owed == 0 && own.ArchiveBytes == size
	})
}
