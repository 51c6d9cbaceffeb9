package node

import "noterelay.example/noterelay/internal/format/wire"

// The topics of the notices between nodes, which the protocol knows nothing of. Their numbers are on the wire.
const (
	// Placements, in directory.go.
	topicAskPlacement = 1
	topicPlacement    = 2
	topicAskHearsay   = 3 // of a sibling, about an operator whose seeds do not answer
	topicHearsay      = 4

	// From here up, questions and their answers, in ask.go.
	topicAnswer      = 16
	topicRevocations = 17
	topicHealth      = 18
	topicNodeReport  = 19
	topicReport      = 20 // of the whole operator
	topicBurden      = 21
)

func (c *cluster) notify(to wire.NodeID, topic uint8, data []byte) {
	c.links.send(to, &wire.Envelope{Messages: []wire.Message{{Body: &wire.Notice{Topic: topic, Data: data}}}})
}
