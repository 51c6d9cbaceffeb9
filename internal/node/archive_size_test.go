package node_test

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/node"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestAPackThatSeveralLoopsListCountsOnce(t *testing.T) {
	r := newRig(t, oneEach, alone, shortWindow, loopsBy(1, 1, 1, 1, 1))
	var chains []format.Address
	for shard := range format.Shard(r.Network.Shards) {
		c := &oldChain{rig: r, key: r.keyIn(shard)}
		c.grow(2)
		chains = append(chains, c.key.Address())
	}
	m := r.first(0)
	isTheSizeOfAllPacks := func() bool {
		var packs []byte
		archive := filepath.Join(m.Data, node.ArchiveFolder)
		r.ok(filepath.WalkDir(archive, func(path string, _ fs.DirEntry, err error) error {
			if filepath.Ext(path) == ".pack" {
				packs = append(packs, try.Value(os.ReadFile(path))...)
			}
			return err
		}))
		own := m.view().Operators[0]
		lacks := slices.ContainsFunc(chains, func(chain format.Address) bool { return !bytes.Contains(packs, chain[:]) })
		return !lacks && own.Owed == 0 && own.ArchiveBytes == uint64(len(packs))
	}
	// A stop between storing a pack and listing it would leave one that no figure counts.
	r.await("every chain is archived", isTheSizeOfAllPacks)
	m.Stop()
	m.Loops = 3
	m.Start()
	m.awaitLoops(3)
	r.await("the figure is the size of the packs", isTheSizeOfAllPacks)
}
