package node_test

import (
	"os"
	"slices"
	"sync"
	"testing"

	"noterelay.example/noterelay/internal/node"
)

// newNumber returns the number that a newcomer gets when it asks a node.
func (m *machine) newNumber(newcomer node.Config) uint32 {
	newcomer.Join = []string{m.Gossip}
	index, err := node.FreeIndex(m.rig.Context(), newcomer)
	if err != nil {
		m.rig.Error(err)
	}
	return index
}

// Any small number may be that of a node which retired, and which nobody remembers.
func TestNodesAddedAtOnceGetNumbersThatNoNodeHasHad(t *testing.T) {
	r := newRig(t, []int{3, 1, 1, 1, 1})
	r.awaitPlacement(0, 0, 1, 2)
	var asking sync.WaitGroup
	numbers := make([]uint32, 3)
	for i := range numbers {
		asked, newcomer := r.machines[0][i], r.add(0).Config
		asking.Go(func() { numbers[i] = asked.newNumber(newcomer) })
	}
	asking.Wait()
	slices.Sort(numbers)
	if numbers[0] < 1_000_000 || numbers[0] == numbers[1] || numbers[1] == numbers[2] {
		t.Errorf("they got %v", numbers)
	}
}

func TestAWipedNodeDoesNotGiveOutADownSiblingsNumber(t *testing.T) {
	r := newRig(t, []int{2, 1, 1, 1, 1})
	wiped, down := r.machines[0][0], r.machines[0][1]
	r.Stop(0)
	r.ok(os.RemoveAll(wiped.Data))
	wiped.Start()
	if index := wiped.newNumber(r.add(0).Config); index == wiped.Index || index == down.Index {
		t.Errorf("the newcomer got %d", index)
	}
}
