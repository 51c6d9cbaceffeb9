package access

import (
	"slices"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
)

const longestPause = 2 * time.Second // between offers to a neighbour that does not agree

// spreading tells the nodes that are already serving. It stops once the neighbours agree, and no rule rests on it.
type spreading struct {
	neighbours []wire.NodeID
	agreed     map[wire.NodeID]holding
	offered    int    // entries, which have gone out once
	bout       uint64 // a later one ends the timers of this
}

// A holding is what a node has saved of all that is spread.
type holding struct {
	revoked format.Hash
	mark    wire.RecoveryMark
}

func (a *Access) holding() holding { return holding{a.h.Revoked, a.h.Mark()} }

// SetNeighbours names the nodes that this one passes revocations on to. Passed on from any node, they must reach all.
func (a *Access) SetNeighbours(nodes []wire.NodeID) {
	if !slices.Equal(nodes, a.neighbours) {
		a.neighbours = nodes
		a.spreadSoon()
	}
}

// WithPartners adds to some nodes the other operators' holders of the shards that this one votes in.
// A node saves no note without a majority of those, so it is then told even if it hears nobody else.
func (a *Access) WithPartners(nodes []wire.NodeID) []wire.NodeID {
	for partner := range a.h.Partners {
		if !slices.Contains(nodes, partner) {
			nodes = append(nodes, partner)
		}
	}
	return nodes
}

func (a *Access) spreadSoon() {
	if a.holding() != (holding{}) {
		a.bout++
		a.offerAfter(0, a.bout)
	}
}

func (a *Access) offerAfter(pause time.Duration, bout uint64) {
	a.h.After(pause, func() {
		if bout == a.bout && a.offer() {
			a.offerAfter(min(max(2*pause, askAgain), longestPause), bout)
		}
	})
}

// offer gives the newest entries to the neighbours whose lists may differ, which ask for the rest. It reports whether there were any.
func (a *Access) offer() (differ bool) {
	fresh := a.entries[max(a.offered, len(a.entries)-pageSize):]
	a.offered = len(a.entries)
	for _, node := range a.neighbours {
		if a.agreed[node] != a.holding() {
			a.ask(node, question{Gives: fresh, AskBack: true})
			differ = true
		}
	}
	return differ
}

func (a *Access) noteAgreement(node wire.NodeID, theirs holding) {
	if a.agreed == nil {
		a.agreed = map[wire.NodeID]holding{}
	}
	a.agreed[node] = theirs
}
