package peer

import "noterelay.example/noterelay/internal/format/wire"

// A Topic is the kind of a notice or a question between nodes, which the protocol knows nothing of.
type Topic = uint8

// The topics' numbers are on the wire.
const (
	// Notices, between the parts of package cluster.
	TopicAskLayout     Topic = 1
	TopicLayout        Topic = 2
	TopicAskRelayed    Topic = 3 // of a sibling, about an operator whose seeds do not answer
	TopicRelayedLayout Topic = 4
	TopicLoads         Topic = 6
	TopicPins          Topic = 7
	TopicOfferedPins   Topic = 8  // another operator's
	TopicGuessedLayout Topic = 9  // from a node that has lost its table
	TopicSeekSiblings  Topic = 10 // of another operator, which passes it on
	TopicSoughtBy      Topic = 11

	topicHandovers Topic = 5

	// The protocol itself takes the topics from wire.TopicAskCopies on.

	// Questions, and their answers.
	topicAnswer     Topic = 16
	TopicHealth     Topic = 18
	TopicNodeReport Topic = 19
	TopicReport     Topic = 20 // of the whole operator
	TopicLoad       Topic = 21
)

// Handle registers what takes a topic's notices, before any connection is served.
// It must not block, since the peer's votes come over the same connection.
func (p *Peers) Handle(topic Topic, handle func(from wire.NodeID, data []byte)) {
	p.handlers[topic] = handle
}

func (p *Peers) takeNotices(from wire.NodeID, e *wire.Envelope) {
	for _, m := range e.Messages {
		if notice, ok := m.Body.(*wire.Notice); ok && p.handlers[notice.Topic] != nil {
			p.handlers[notice.Topic](from, notice.Data)
		}
	}
}
