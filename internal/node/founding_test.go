package node_test

import (
	"errors"
	"os"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/node"
)

// foundAgain gives a stopped machine a new first disk, as one of its operator's first nodes.
func (m *machine) foundAgain(nodes int) {
	m.rig.Helper()
	m.rig.ok(errors.Join(os.RemoveAll(m.Data), os.RemoveAll(m.Runtime)))
	m.rig.ok(node.Init(m.Config, nodes))
}

func TestSecondFirstDiskMakesNoMajority(t *testing.T) {
	r := newRig(t, oneEach, alone)
	p := r.newPost()
	r.Stop(0, 1)
	p.expectAll(2) // so 3 and 4 have met its disk
	r.Stop(3, 4)
	r.Restart(0, 1)
	p.send() // which they miss
	r.Stop(0, 1, 2)
	r.first(2).foundAgain(1)
	r.Restart(2, 3, 4)
	p.expectNoMajority()
	r.Restart(0, 1)
	p.expectRepaired(2)
}

func TestOperatorFoundedAgainWithMoreNodesLosesNothing(t *testing.T) {
	r := newRig(t, oneEach)
	r.client = r.connect(client.Options{Timeout: rigPatience, Via: []int{2}})
	p := r.newPost()
	r.Stop(0, 1)
	p.expectAll(3, 4) // so they have met its disk, and hold its lanes
	r.Stop(2)
	r.Restart(0, 1)
	p.expectAll(0, 1)
	r.first(2).foundAgain(2)
	r.add(2).foundAgain(2) // no peer has met a node of this number
	r.Restart(2)
	p.send()
	p.expectAll(0)
	p.expectRepaired(2)
}

func TestFirstNodesWithUnequalCountsLoseNothing(t *testing.T) {
	r := newRig(t, []int{1, 1, 2, 1, 1})
	r.Stop(0, 1, 2, 3, 4)
	for _, machines := range r.machines {
		for _, m := range machines {
			m.foundAgain(int(m.Index) + 1) // so node 0 takes node 1's shards for its own
		}
	}
	r.Restart(0, 1, 2, 3, 4)
	r.awaitVoting(0, 1, 3, 4)
	p := r.newPost()
	for _, m := range r.machines[2] {
		l := m.open()
		for _, key := range p.keys {
			note := r.note(key, 8)
			r.await("the note is saved", func() bool {
				_, saved := l.send(note).(*wire.Receipts)
				return saved
			})
			p.waiting[note.To] = append(p.waiting[note.To], note.ID)
		}
	}
	p.expectAll(0, 2)
}
