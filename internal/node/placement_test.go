package node_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"noterelay.example/noterelay/internal/files"
	"noterelay.example/noterelay/internal/format/wire"
)

// rewriteView changes a stopped node's placement and siblings files. change gets each one's content, and its bytes.
func (m *machine) rewriteView(change func(content, whole []byte) []byte) {
	for _, name := range []string{"placement", "siblings"} {
		path := filepath.Join(m.Data, name)
		content, err := files.ReadSummed(path)
		m.rig.ok(err)
		whole, err := os.ReadFile(path)
		m.rig.ok(err)
		m.rig.ok(os.WriteFile(path, change(content, whole), 0o600))
	}
}

func TestTheViewOpensWithoutAChecksumButNotWithAWrongOne(t *testing.T) {
	r := newRig(t, []int{2, 1, 1, 1, 1})
	p, m := r.newPost(), r.first(0)
	r.awaitPlacement(0, 0, 1)
	for _, damaged := range []bool{false, true} {
		m.Stop()
		m.ClearLog()
		m.rewriteView(func(content, whole []byte) []byte {
			if !damaged {
				return content
			}
			whole[len(whole)-3] ^= 1
			return whole
		})
		m.Start()
		r.awaitPlacement(0, 0, 1)
		if m.logged("cannot use a saved file") != damaged {
			t.Fatalf("with damaged = %t, the log has:\n%s", damaged, m.Logged())
		}
		as[*wire.Receipts](r, m.open().send(r.note(p.keyOn(1, 2), 8)))
	}
}

// The sibling's shards have a bare majority, which a claim would end.
func TestAWipedFirstNodeLeavesItsSiblingsShardsAlone(t *testing.T) {
	r := newRig(t, []int{2, 1, 1, 1, 1})
	p, first := r.newPost(), r.first(0)
	r.awaitPlacement(0, 0, 1)
	r.Stop(3, 4)
	first.Stop()
	r.ok(os.RemoveAll(first.Data))
	first.Join, first.Gossip = nil, r.add(0).Gossip // so its sibling cannot greet it either
	first.Start()
	first.awaitLog("cannot vote yet")
	as[*wire.Receipts](r, r.machines[0][1].open().send(r.note(p.keyOn(1, 2), 8)))
}

// Only its gossip says that a node has retired, so a sibling that restarts without it must have saved that.
func TestARetiredNodeIsForgottenBeforeItStops(t *testing.T) {
	r := newRig(t, []int{2, 1, 1, 1, 1})
	recalls := func() bool {
		var siblings map[uint32]string
		saved, err := files.ReadSummed(filepath.Join(r.first(0).Data, "siblings"))
		return err == nil && json.Unmarshal(saved, &siblings) == nil && siblings[1] != ""
	}
	r.await("the sibling is remembered", recalls)
	r.machines[0][1].retire()
	r.await("the retired sibling is forgotten", func() bool { return !recalls() })
}
