package node_test

import (
	"slices"
	"testing"

	"noterelay.example/noterelay/internal/node"
	"noterelay.example/noterelay/internal/protocol/placement"
)

func TestANewNodeTakesItsShareButForAShardThatWouldFillIt(t *testing.T) {
	const noteBytes = 256 << 10
	p := newSoleRig(t, oneEach).newPost()
	for range smallDiskMiB << 20 / noteBytes {
		p.ok(p.client.SendNotes(t.Context(), p.note(p.keyOn(1, 2), noteBytes))[0].Err)
	}
	p.first(0).awaitFiled(smallDiskMiB)
	p.first(0).restartWith(func(*node.Config) {}) // so that it tells of no size from before
	heir := p.add(0)
	heir.disk.small.Store(&smallDisk{heir.Data, smallDiskMiB << 20})
	heir.Start()
	share := len(slices.DeleteFunc(placement.First(rigShards, 2).Homes(), func(home uint32) bool { return home != 1 }))
	heir.awaitLog("no room for more of the operator's shards")
	p.await("the new node has all of its share but one", func() bool {
		holding, err := heir.admin().Holding(t.Context())
		return err == nil && holding.Shards == share-1
	})
	p.awaitVoting(0)
	if heir.logged("takes_new_notes=false") {
		t.Error("the new node's disk ran low")
	}
}
