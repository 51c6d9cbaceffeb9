package node_test

import (
	"os"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/node"
)

func TestACensusThatIsCutShortIsNoCount(t *testing.T) {
	const shards = 256 // which take a census four steps, and here each report makes one
	shareCores(t)
	r := startRigOf(t, shards, oneEach, alone, func(c *node.Config) { c.CensusTime = 1 })
	r.awaitVoting(0, 1, 2, 3, 4)
	if result := r.client.SendNotes(t.Context(), r.note(r.keyIn(shards-1), 8))[0]; result.Outcome != client.Saved {
		t.Fatal(result.Err)
	}
	m := r.first(0)
	m.restartWith(func(c *node.Config) { r.ok(os.RemoveAll(c.Data)) })
	m.awaitReady()
	r.await("it has counted", func() bool {
		view := m.view()
		if view.Counted && len(view.Mailboxes) == 0 {
			t.Fatal("it says that no note waits")
		}
		return view.Counted
	})
}
