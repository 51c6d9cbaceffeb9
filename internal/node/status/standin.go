package status

import (
	"context"
	"maps"

	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/node/peer"
	"noterelay.example/noterelay/internal/pause"
)

// standInAfter leaves a stand-in the time to wait for its own siblings.
const standInAfter = operatorPatience - 2*siblingPatience

// gatherOperators is gather for one contact at each operator. It returns at most one report of each.
func (n *Node) gatherOperators(ctx context.Context, contacts []wire.NodeID, topic peer.Topic, question codec.Value) map[wire.NodeID]*report {
	answers := make(chan map[wire.NodeID]*report, len(contacts))
	for _, contact := range contacts {
		go func() { answers <- n.askOperator(ctx, contact, topic, question) }()
	}
	reports := map[wire.NodeID]*report{}
	for range contacts {
		maps.Copy(reports, <-answers)
	}
	return reports
}

// askOperator asks a sibling of the contact too if that is late, and takes the first answer.
// Any node speaks for its operator, and the contact may have retired or died since it was chosen.
func (n *Node) askOperator(ctx context.Context, contact wire.NodeID, topic peer.Topic, question codec.Value) map[wire.NodeID]*report {
	ctx, cancel := context.WithTimeout(ctx, operatorPatience)
	defer cancel()
	answers := make(chan map[wire.NodeID]*report, 2)
	ask := func(id wire.NodeID) { answers <- n.gather(ctx, []wire.NodeID{id}, topic, question, operatorPatience) }
	go ask(contact)
	go func() {
		if !pause.For(ctx, standInAfter) {
			return
		}
		if standIn, found := n.Peers.StandIn(contact); found {
			ask(standIn)
		}
	}()
	return <-answers
}
