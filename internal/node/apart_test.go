package node_test

import (
	"os"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/node"
)

func (m *machine) loseDisk() {
	m.Stop()
	m.rig.ok(os.RemoveAll(m.Data))
	m.ClearLog()
}

func TestWipedSiblingsMeetThoughTheyWereToldOnlyOfARetiredNode(t *testing.T) {
	r := newRig(t, []int{3, 1, 1, 1, 1}, shortGrace)
	p, rest := r.newPost(), r.machines[0][1:]
	r.first(0).retire()
	r.first(0).Stop()
	r.awaitPlacement(0, 1, 2)
	for _, m := range rest {
		m.loseDisk()
	}
	for _, m := range rest {
		m.Start()
	}
	r.awaitPlacement(0, 1, 2)
	p.expectRepaired(0)
}

// Each needs the other's answer before it takes itself for its operator's only node.
func TestTwoWipedOperatorsWithoutANodeZeroHearEachOther(t *testing.T) {
	r := newRig(t, []int{2, 2, 1, 1, 1}, func(c *node.Config) { c.Grace = time.Hour })
	p, kept := r.newPost(), []*machine{r.machines[0][1], r.machines[1][1]}
	for operator := range kept {
		r.first(operator).retire()
		r.first(operator).Stop()
		r.awaitPlacement(operator, 1)
	}
	time.Sleep(15 * time.Second) // a peer may keep node 0 on its list until it is told again, which nothing shows
	for _, m := range kept {
		m.loseDisk()
	}
	for _, m := range kept {
		m.Start()
	}
	r.awaitVoting(0, 1)
	p.expectAll(0, 1)
}
